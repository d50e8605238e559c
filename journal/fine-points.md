# Fine points of operating 0.5.0

The operators' pages had grown to 31,000 words, much of it reasons, inner timers and rare cases. They now say what to do and what you will see.
This note keeps the passages that were cut or shortened for 0.5.0, as they stood, so parts of it repeat the manual.

## The command

From [its page](../docs/command.md).

With no count, the command guesses, and refuses these rows. Remove them or, if they are real, give the count.

- A row whose amount is the sum, perhaps rounded, of the rows above it, of a group beside it, or of all the others. The amount is the state or the body. If the file has neither, it is any column that is not ignored. A row is spared if its id begins like the one above, as with `loan-2` and `loan-3`, and it is not the last.
- A last row that has the sum or the count of three or more rows, whatever its id.
- A last row that alone has no amount, or whose id is unlike the others and may be an end mark, a date or an average. An instruction that names its job is spared.
- An id such as `Total`, or one with a space or a leading `#` among plain ones.
- A line above the header that may be a row.

## Deploying

From [its page](../docs/deploying.md).

With `leader_city`, a leader elsewhere hands over to a healthy replica there after about 15 s, and tries each once in five minutes.

## Servers

From [its page](../docs/servers.md).

A zone's replica lets its heap grow with its jobs, so that a drain pauses less: to about 400 MiB for 150,000 jobs, and 1.2 GiB for a million. It gives that back a minute or two after they leave. To size the heap yourself, put `-XX:MinHeapFreeRatio` or `-XX:MaxHeapFreeRatio` in `CUSTODY_JAVA_OPTS`.

These figures are from earlier releases on [8-core AMD EPYC machines](separate-machines.md) at 30,000 moves a minute, with median cores and peak memory.

| Federation | Process | Cores | Memory | Disk |
| --- | --- | --- | --- | --- |
| 40 zones, 2 million jobs | Zone replica or worker | 0.07, and 0.6 for the busiest leader | 373 MiB | 60 MiB |
| | Sink replica | 0.8 | 1.2 GiB | 1.5 GiB for 11 million payments |
| 200 zones, 20 million jobs, on 0.2.0 | Zone replica or worker | 0.03 | 348 MiB | 75 MiB |
| | Replica of one of 8 shards | 0.8 | 1.9 GiB | 1.3 GiB for 11 million payments |

Those 8 shards needed eight machines. On three they took under 200,000 of the 333,000 payments a second.
Later releases are untried at that size, except that 200 zones of 0.3.0 on 15 machines, started at once, saturated them and never became ready. Those of 0.5.0 [were ready within 198 s](bugs/K26.md#in-050).

A replica serves as soon as it is ready. It is **warm** later, once the JVM has optimized the code of moves and drains. Until then moves take more CPU.

A replica warms itself by practising in its own memory. A zone's leader also sends about 1,400 empty entries and pings. That takes about 15 s of CPU, or 30 s at the sink. It stops while the replica waits for a core twice as long as it runs, so on a machine that stays full the replica stays cold.
The replica then logs `Warmed up`, and `custody_replica_warm` becomes 1. After a restart, wait for that before you start a big drain, if you can.

**With one or two cores,** as `nproc` counts them, a process does not warm up, since it needs those cores to serve. `custody_replica_warm` is then 1 from the start, and there is no log line.
A zone's replicas use only the JVM's quick compiler, so moves take up to half as much CPU again. To optimize all the same, put `-XX:TieredStopAtLevel=4` in `CUSTODY_JAVA_OPTS`. The sink and workers optimize their code as real work uses it.

The units' sandbox has an exposure under 2 by `systemd-analyze security`. No test runs them under systemd itself.

No site can report metrics in another's name, as long as at most 16 sites share a host.

A shard counts its jobs by kind by reading them all, for at most a twentieth of the time.

If the log's reader stalls, a server works on. It keeps 4 MiB of administrative calls' lines and 4 MiB of others, and later says how many more it dropped.

## Changing zones, replicas and keys

From [its page](../docs/sites.md).

A change to a site's replicas or keys makes a new version of its description, `site.json`. The command tells the running sites, and succeeds only once they have all stored it.
A shard uses it at once. But it confirms nothing while it has halted or waits after a cold start, nor before the description is in its off-site log. The command then exits with 3, so run it again once the shard is well.
The description then spreads by itself, and nobody else need act.

| Who | Learns it |
| --- | --- |
| A worker | From its zone, within a second, if it is of that zone or of the sink |
| A Java client, a command or the console | From any site that it reaches. That takes a second or two if it cannot reach the changed site, and otherwise up to 15 s |
| A zone that was down | From its peers, if it cannot reach the changed site |

Each takes a description only if the root key that it already has for that site signed it, and only if it is newer. So a new zone is never trusted this way.

Only your own federation file is updated, and a process that starts goes by its file until it has asked. It then trusts what that file lists, even a revoked authority, and it needs one site that still answers as listed.
So the other operators' `custody status` warns that `the federation file has an old description`. When it suits them, and soon after a revocation, they should:

Sites refuse a removed replica's certificate at once. Clients and workers do so once they have [learnt of the change](../docs/sites.md#hand-out-a-new-description).
A replica that the file omits too early still starts, once another replica answers it.

The sink takes the old keys until every other zone has heard of the new ones, and has brought the records that the old ones signed. If a zone is down, the command fails and names it. Run it again once that zone is back or written off. `--revoke` takes effect at the sink without that wait.

## Operating

From [its page](../docs/operating.md).

What the console shows:

| To learn | Look at |
| --- | --- |
| Whether payments are on time | **Payments' lateness**. It is the p99 of the last minute's payments, counted from when you opened the page. If a step is unpaid for 5 s or more, it shows that wait and its zone instead |
| How far the off-site log is behind | **Off-site log's lag**, which also has the age of the newest backup. Both are the worst of all shards. Each shard's page has its own |
| When a drain will end | **Drains**, for its time left, its rate and what limits it |
| How many jobs have a standby copy | The column **Protected**. A zone's page says why its other jobs have none |
| Who takes over an absent zone's jobs | **Takeovers**. Only `custody takeover ZONE` lists the jobs that are left |
| Which jobs a [restored zone](../docs/disasters.md#a-zone-was-restored) has forgotten | **Forgotten jobs**, which counts them every 30 s and names the first ten. `custody audit` lists them all |
| Whether a zone is down on purpose | Its state, which is `stopped` if it was emptied first |
| Why a worker gets no jobs of a kind | **Workers** on its zone's page, which marks code that the zone refuses |
| Whether a job is paused, and its version | Its lineage: enter its id at the top. That page changes only when you press **Check again** |

Moves a minute and payments a second cover five seconds. Handoff percentiles cover each leader's last five minutes, up to a thousand moves.

## Drains and policies

From [its page](../docs/drains.md).

| Question | Answer |
| --- | --- |
| Which jobs did it move? | `drain jobs ID` lists them. A sealed job may still move after a cancel or a pause, so the command waits until each has settled, and exits with 3 if that takes too long. So does `--back` while the drain is running. Release 0.2.0 did not store that. For a drain that it began, the command says that the list may be too long, and the API marks each job `uncertain`. |
| What if the zone's leader changes? | The drain goes on. Jobs with states of 4 KiB or more that were on their way may come back first, and [replay](../docs/jobs.md#replays). |
| What if a zone is [taken over](../docs/takeovers.md) meanwhile? | A move that the takeover made void is not counted. If this zone took the job over, the drain sends it again or names it. |

A drain counts on a worker's room only if a step of the job's kind has succeeded there, since the worker started and since one last failed.
If a destination has no such room, the drain first sends it one job, the **canary**. The worker computes its step at once, even if it is not due, and pays nothing early.

A canary that fails is listed by the command. After an election here, only `status` for the new zone shows it.

A canary that ends its worker's process can do so four times before it is held, which interrupts that worker's other jobs.

A zone that has enough proved room may still place arrivals on a worker that is new to the kind. If they fail there, they go to a proved worker. A step that hangs delays them by `step_timeout_ms`.

A worker gets no canary while it keeps dying, has no thread for the kind, or holds eight failed jobs of a kind that has never succeeded there. If only those jobs are at fault, retire them, or `custody move` a sound job there.
Any other worker gets up to eight more from each new drain, and after each election in the sending zone. A policy's own drain sends no more when it resumes, until a step succeeds there or you move a sound job there.

A [live job](../docs/live-jobs.md) cannot step before it is due, so it cannot be a canary. A worker gets live jobs until one of those three things is true of it. So a drain with no pace can stop all its live jobs on a broken worker, and exit with 0. Move one first, and check that it pays.

A drain with no pace sends each state of over 8 KiB while its job still runs, and stops the job only once the receiver has stored that. So the job is stopped no longer than a small one, and its handoff counts from then. Other moves go before such states, unless UDP is blocked.
They cross [by TCP](../docs/protocol.md#states-over-tcp) where that keeps up. A drain needs it to pass about 700 Mbit/s, so on links that lose packets, [allow BBR](../docs/servers.md#network).

The state crosses as ciphertext, and its key [travels only with the job's Seal](../docs/protocol.md#states-that-go-ahead). If you cancel the drain or tighten a policy first, the receiver cannot read what it has, and erases it after 30 s.
Until the Seal, it learns the state's size and the job's kind and labels, but not the job's id.

A job is stopped first, as in a requested move, in these cases:

- The drain has a pace, as a policy's own has, or the job is its [first of a kind](../docs/drains.md#workers-that-may-not-run-the-jobs) to a zone.
- The job is about to pay each time that the drain comes to it, or an instruction wakes it meanwhile.
- Other traffic has kept such states off the link for 30 s.
- Either zone is not [finalized](../docs/upgrading.md#finalize).
- Its worker answers no [Peeks](../docs/worker-protocol.md#peek).

## Standbys

From [its page](../docs/standbys.md).

`status` warns with `jobs_unprotected` in these cases:

- Jobs have lost their copies with a standby that is silent, absent, restored or written off.
- Jobs are waiting, and no copy has been made for 30 s.
- The sink lacks the zone's note.
- A zone that has never named a standby holds jobs, and a zone that does has sent it some. `custody standby clear` accepts that. Only the console and `status` for all sites can see this case.

A standby's share is the jobs whose copies it has, and an even part of those that wait for a copy. Their room is judged by their stored states.

Copies are spread evenly over the standbys that allow them, but a standby with a slower link gets fewer of a backlog. If a new rule or note bars a copy, the holder makes one elsewhere.

A copy stays until the job has another, so that there is no gap. It is erased once one of these is true:

- The job's holder has a copy in another standby.
- The holder can make none, because its note and the rules allow none, or because it has tried for two minutes.
- The job has ended, or a final write-off has stranded it.

The zone normally finds that out within half a minute. The bytes then leave its disks [within five minutes](../docs/architecture.md#on-disk).

A job that moves has no copy under its new holder at first. So if both zones name standbys, the sender keeps the state as a copy too, until it is erased in the same way. A sender never keeps a state that its `stay` rule has evicted.
A zone that names standbys also keeps a retired job's state until the sink knows that the job has ended.

- **No timer erases a copy.** While the sink or the job's holder is silent, the copy stays. So it does while the holder runs on a backup.
- After an election, a job counts as protected again once its standby has told the new leader that it still has the copy. Only missing copies are sent again. The job's other copies stay meanwhile, even if that standby is silent.
- After a fault, a zone finds leftover copies by going through all of them. That takes a minute, or 200 s for each million.
- Each job has one copy. It stops counting as protected once its standby has been silent for 10 s. After two minutes the copy is made again, if another standby can take it. That happens at once if the standby is [taken over](../docs/takeovers.md), is declared lost, or is no longer in the note.

## Takeovers

From [its page](../docs/takeovers.md).

A million jobs take [about a minute](../docs/performance.md#a-million-jobs). Those that are due go first, and the standbys' own moves go ahead of them all.
A standby copies its new jobs to its own standbys once they all run, or after a minute.
After the order, `status` and the console report `zone_absent` for the sink, and so does the metric `custody_sink_zone_absent`.

Before a takeover with no order, an election does not start the count of the silence again, but a new leader listens for 10 s itself. A process that has only just started counts from nothing.

In a rehearsal, a replay covers up to 64 paid steps after the copy, and ends where the job's version changes. It pays nothing. A copy with no later step has only its hash checked.

## Writing off a zone

From [its page](../docs/write-offs.md).

| Stage | When | What it means |
| --- | --- | --- |
| Declared lost | An operator asks for it, and the zone has been silent for 90 s, both to the shard and to every zone that calls the shard. Only time in which the shard hears at least half of the other zones counts | The shard takes no payment or record that the zone sends. The other zones stop sending it jobs and admitting its jobs. |
| Final | Every remaining zone has brought the shard the records that it wrote before that. The shard then goes on by itself | Each job that the zone held, or that was on its way to or from it, is **stranded**. A stranded job never pays or takes a record again. |

The shard lists the stranded jobs only once the write-off is final. Until then the other zones can still change the list. One may have sealed a job to the lost zone, which adds that job. One may have admitted a job from it, and that job goes on paying.
For that, the shard still takes a record of the lost zone when another zone's record cites it, or when it is a verdict that the sender brings. A [finalized](../docs/upgrading.md#finalize) shard takes those under the zone's retired keys too, unless they are revoked.

The list has each stranded job that still owes a step, with its last paid step and, if the sink knows it, when the next is due. A job between two lost zones is on the list of the first to be declared lost. A list is the same at every run, unless a restored or lying zone later brings a Seal to the lost one. A finalized shard then reports `jobs_unlisted` and names the job, until its operator has had the list again.

- Each finalized shard keeps the `--reason` with which it declared the zone lost, and who gave it. `status` shows both.
- A dry run or a refusal changes nothing. A repeat goes on from the stage that each shard has reached.
- While a shard is down, waiting or halted, the others declare the loss, and the command exits with 3 and gives no list. The zone's workers can still pay at a shard that comes back, so repeat the command at once.
- A job whose Create never reached the sink was never reported as created, and is on no list. A zone that holds one shows it as stranded.
- The 90 s are the setting `write_off_silence_ms`. A new leader of the shard counts on, but listens for 10 s itself. After a restart of the whole shard, the silence starts again.
- A remaining zone that is down, or cannot sign, keeps the write-off from becoming final. So does one that has yet to bring what a [recovery](../docs/off-site-log.md#recovery) of the shard lost, even if it was excused. `status` names it.
- A zone that may yet save a job keeps it from becoming final too, [by T10](../docs/protocol.md#takeovers). It says why.
- A shard that has halted, or waits after a cold start, takes no write-off, makes none final and gives no list. A write-off does not end that wait.
- With an off-site log, a shard acknowledges a stage and gives the list only once that stage is in the log.
- The command and the Java client also refuse if they can reach the zone themselves, or a zone that hears it. A zone that is cut off from the sink, the other zones and the operator cannot be told from a lost one.
- `--force` skips that check and the silence, as a hostile zone needs. It skips nothing else.

## Disasters

From [its page](../docs/disasters.md).

In a zone that was restored:

| The job | Until the zone is recovered |
| --- | --- |
| Is in the backup, and has neither moved nor changed its worker since | It goes on paying, unless it needs a build that the zone accepted after the backup. If the backup is from before `custody finalize`, run that again, or the job can get no new worker |
| Is in the backup, and has done either | The zone's copy is disputed |
| Came after the backup, and has not left | It pays nowhere |
| Was sealed to the zone, and the sink has no Admit | It waits in its sender, and so do the call and any drain that moved it. `custody transfers` names the restored zone |
| Was sealed by the zone, and its receiver aborts the move | It stays sealed, and the call gets no answer |

## Runbook

From [its page](../docs/runbook.md).

A replica exits rather than give up an entry that it committed. Leaders can prove only their last 1,024 terms, so one that has missed more elections exits too.

While a zone cannot sign, moves to and from the zone wait, and their jobs keep running. But the zone takes up to 10 s to notice, and a move that begins in that time stops its job.

## Upgrading

From [its page](../docs/upgrading.md).

A site that came [with a stop](../docs/upgrading.md#upgrade-with-a-stop) also lacks these until it is finalized.

| Feature | From format | Where |
| --- | --- | --- |
| [The off-site log](../docs/off-site-log.md). Until that has begun, a shard waits for every zone after a cold start | 5 | The shard |
| [Writing off a zone](../docs/write-offs.md) | 5 | Every shard |
| Accepting [clocks that were set back](../docs/sink.md#wrong-clocks) | 5 | The shard |
| Noticing that a [zone was restored](../docs/protocol.md#restored-zones) | 5, and in every case from 6 | The zones and the shards |
| A restored zone gives its jobs to new workers, and can go back to its original disks | 6 | The zones and the shards |
| A rotation of keys stops no job if the zone dies, and retired keys decide no move | 6 | The shard, and for a forced rotation the zone too |
| A restored shard [waits for every zone](../docs/restored-sink.md#cold-starts) if its log was behind | 6 | The shard |
| A new leader knows of [cloned clocks](../docs/sink.md#wrong-clocks), and a blackout of every site delays no schedule | 6 | The shard |
| `ledger archive --accept-lost-files`, and reporting `jobs_unlisted` | 6 | The shard |
| An election restarts neither a write-off's silence nor a drain's patience | 6 | That site |

| 0.4.1 logs | When |
| --- | --- |
| `has format 7 and this release reads up to 6` | The replica's data has the new format. It exits |
| `the log has entries of format 7; run a newer release` | It went back while the site was being finalized, or it has an older disk. It exits |
| `these rows have format 7, and the caller reads up to 6` | It needs a copy of the others' data. It waits, and does not vote |

## The off-site log

From [its page](../docs/off-site-log.md).

A shard from an earlier release pays on with neither a log nor `offsite=none`, but `status` fails, and it cannot be finalized.

**The database and `ListPayments` get a payment only once it is shipped.** So no money has moved for anything that the log lacks.
Moves and workers do not wait. A worker can therefore hear "paid" for a step that is lost with the whole sink a moment later. If that step is paid again, no reader has seen it twice.
Only a [live job](../docs/live-jobs.md#limits) waits: it takes its next step once the last one is shipped.

| Question | Answer |
| --- | --- |
| How far does shipping lag? | Up to 0.2 s, plus the time that the storage takes to sync a file. |
| Does a list miss recent payments? | No. It waits up to 2 s for those that were made before the call. If the next one is still not shipped, the call fails with `RESOURCE_EXHAUSTED` and says why. So does a list of payments or heads that would end before the storage has shown that the log has no more. |
| What if the storage is away? | Jobs pay and move. Readers and live jobs wait. Every replica keeps the unshipped entries on its disk, for as long as it takes. After a cold start the shard serves nothing until the storage is back. |
| What if it hangs? | The same. The leader calls a directory again every 20 s, so shipping goes on even if the old calls never return. Each keeps a thread, and a replica with 1,000 of them must be restarted. A call to a bucket is repeated after 3 s, plus 6 s for each MiB that it sends, and the repeat gets a minute. |
| What if two copies of the sink run? | Each file can be created only once. The first copy to ship a decision keeps the log, and the other halts before any reader gets its payments. An idle copy halts within about 2 s of reaching the storage, and ends no list before that. Moves need `GetHeads`, so that is refused only while a copy can reach neither the storage nor any zone. |
| What about payments from before the log? | A log begins with a **backup** of the shard's rows. Shipping goes on while that is written. The backup and the log together hold the whole ledger, except what is [archived](../docs/sink.md#archiving-old-payments). |
| When does a log begin? | Once `custody ledger init-offsite` has made it, most replicas have the setting and see that same log, and the shard is finalized and serving. An empty directory is never taken for a new log, since it may be a missing mount. |
| What if a new log replaces it? | The new log begins where the old one ended. Payments that the old one lacked are held back until the new one has them. |
| How do I stop using it? | Restart every replica with `--set offsite=none`. If the directory holds your [archive](../docs/sink.md#archiving-old-payments), add `--set archive=DIR`. Leaving the setting out gives nothing up. Beside a dead replica the shard pays, but readers wait until that one is back or replaced. |

`custody status sink` shows the lag and the backup. It fails if the log cannot be used, or lags by 10 s, and warns while the log has no whole backup. The metrics are `custody_sink_offsite_lag_seconds`, `custody_sink_offsite_lag_payments` and `custody_sink_offsite_failing`.

The leader keeps checking the files that a recovery needs. Every 2 s it lists up to 10,000 of them, and reads up to 32 files or about 8 MiB. If one is missing or damaged, `status` names it until the shard has taken a new backup, which needs none of them.

A shard backs itself up to its log, while it goes on paying. It keeps the two newest backups that it has read back whole, and the files since the older one. It deletes the rest, so give the storage room for about four times one replica's data.
A backup that fails, or that keeps the log from shipping for 5 s, is deleted and tried again.

| A backup is taken | Why |
| --- | --- |
| Every `backup_every_ms`, which is a day by default | |
| When the log since the last one is half as big as that backup, and at least 256 MiB | So that a recovery has little to replay |
| When a file that a recovery needs is missing or damaged | |
| When the shard is [finalized](../docs/upgrading.md#finalize) to format 7 | A recovery cannot use an earlier backup. `status` warns until this one is whole |
| On `custody ledger backup`, which waits for it | |

Until that finalization a shard deletes nothing, and takes no backup for reasons of age or size.

A backup has every payment that is not [archived](../docs/sink.md#archiving-old-payments), so archiving keeps backups and recoveries short. A new leader begins an unfinished backup again.
`status` shows the newest backup's age, which is also the metric `custody_sink_backup_age_seconds`. It warns with `backup_failing` if a backup or the deleting fails, or if the newest is twice as old as it should be.

A recovery goes like this:

1. **The command claims the log** by creating its next file. The old replicas can ship nothing after that, so no reader or database gets another payment from them. They halt when they see the file.
   The command first reads a backup of format 7 and every later file, and claims nothing unless all are whole. That takes about as long as a new replica needs to fetch them. If only the header is lost, it writes that again.
2. **The root key signs a new description.** Sites and workers that have it refuse the old replicas' certificates.
3. **Each new replica loads the newest backup and replays the log.** If that fails, it tries the older backup.
4. **Each worker, and then its zone, reports the last confirmed step of each job.** Only a zone that held the job is believed.
5. **Each zone sends the records that the log may lack.** So every move that was reported done stays done, and every lineage is whole.
6. **The shard serves** once every zone has done this, or is excused.

A step that was reported and that the log lacks is **in doubt**. It never enters the ledger again, and an operator must [release or settle](../docs/delivery.md#steps-in-doubt) it. `ListPayments` has a line for it with `in_doubt` set and no effects. In the database it has a row in `steps` with no `worker` and no lines, so readers go on past it.
`custody ledger in-doubt` and `ListInDoubt` list these steps, once their lines are shipped. The job is started again from its stored state, and that replay gives their effects.

| Case | What happens |
| --- | --- |
| The job's stored state is past the step, or the job has ended | The step is listed, and its effects are `unknown`. |
| No zone or running worker knows of a lost step | It is paid as a new one. No reader had got it, so money moves once. |
| A step is reported only after its job has paid again, or has begun a new [version](../docs/versions.md) | The same. The new version computes it. |
| Nobody reports when the step after it was due | If a replay gives the delay, that step waits all of it from the recovery. Otherwise it waits for the due time that was stored with the job's state. The job's schedule goes on from that payment. A worker that [does not send that time](../docs/worker-protocol.md#payments), such as 0.3.1's, fails the job until you upgrade it. |
| The job's last step was imported | The next is on time if the job's worker or zone reports its due time. Otherwise it waits its whole delay from the recovery, since the database's date may be by clocks that were set back. |
| The job's code was changed meanwhile | A step in doubt has no hash, so a replay does not notice that it now gives another result. |
| The job is live | It has no step in doubt. It can lose only its last step, which no reader or worker had got. That step is computed again, and paid as a new one. |
| A live job has a step in doubt all the same | The log has lost its end. Nobody knows what that step saw, so the job fails. Retire it, and [create it again](../docs/disasters.md#creating-a-job-again). |
| A zone is excused | It pays nothing until it has reported. A job that passed through it after the log's end waits for it, unless the other zones have copies of all its records. A step that only it knows of is paid as new if the job has left it. An id that it created after the log's end can be created again, and its own job is then disputed. |
| A zone was lost with the sink | Excuse it, and then have its standbys take it over. The lost steps that a copy includes are in doubt, and later ones are paid as new. A job fails if its copy is over 1,000 steps ahead of the log. A job that the zone created after the log's end is lost. |
| An excused zone's jobs are taken over | Its records from after the log's end are void. So a job that it paused or retired in that time pays again. |
| A worker does not know how to [report](../docs/worker-protocol.md#after-a-recovery-of-the-sink) | Its lost steps are listed when their jobs next write. A job's lost final step is listed only if the zone knew of it. |
| The database has payments that the log lacks | The log's storage was put back to an earlier time, or the log had been given up. The recovered shard halts, unless you have it [import those payments](../docs/disasters.md#the-log-has-lost-its-end-too). They keep their sequences and effects, and have no hash or due time. The import waits at a step that lacks any of its `lines`, as while a dump is loading, or whose `lines` [is still null](../docs/sink.md#tables-from-040-or-earlier). |

## A restored sink halts

From [its page](../docs/restored-sink.md).

After a cold start, a zone answers once it has heard from each of its workers, or has given that worker up. It must reach the shard itself, and not through a relay. A zone that is only declared lost is still asked.
If the shard changes its leader during the check, the check starts again.
