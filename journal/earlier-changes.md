# Every change of each release

[The changelog](../CHANGELOG.md) has their upgrade steps and their main news. These are the full lists.

## 0.5.0

### New

- **[Delivery to a bank](../docs/delivery.md).** Each payment has an id that never changes. `custody deliver` posts it to your endpoint, and brings a rejection back to its job. `custody ledger release` and `settle` close steps in doubt.
- **[Standbys](../docs/standbys.md) and [takeovers](../docs/takeovers.md).** `custody standby set` keeps a copy of each job in another zone. If the zone is lost, `custody takeover` has those zones run its jobs, with the same ids and schedules. `drain --to-standbys` empties a zone without sending its states.
- **[Senders](../docs/senders.md).** A service can instruct and query jobs of some kind or label with one certificate, wherever they move, and do nothing else.
- **Maintenance keeps jobs protected.** A drain [hands over the standby copies](../docs/standbys.md#maintenance-of-a-standby) that its zone holds, and `status` fails while jobs have lost their protection.
- **[Descriptions spread by themselves](../docs/sites.md#hand-out-a-new-description).** Workers, clients and zones learn of replaced replicas and authorities from the running sites. A recovered sink pays again with no command at any zone. `custody federation refresh` updates a federation file.
- **[Metrics by kind of job](../docs/servers.md#health-and-logs)** cover inboxes, paused and failed jobs, and workers.
- **A lost site, step by step.** `status`, the console and the alert say what a dead zone or sink leaves unpaid, and name the next command. `takeover --dry-run` [rehearses a takeover](../docs/takeovers.md#rehearse-a-takeover), and `takeover undo` [brings the jobs home](../docs/takeovers.md#bring-the-jobs-home). A takeover and a write-off take a `--reason`.
- **[Recovery of the sink](../docs/disasters.md#the-sink-is-lost).** `custody ledger recover` rebuilds a destroyed or halted sink from its off-site log. That log can be in an S3 bucket, and the sink now trims it.
- **[Recovery of a restored zone](../docs/disasters.md#a-zone-was-restored).** `custody zone recover` gets its jobs paying again.
- **[Live jobs](../docs/live-jobs.md).** A job can take instructions, read the time and pay at a cut-off. Any job can be paused and queried, `custody job history` shows what it was told, `custody job skip` passes over a bad instruction, and `JobTester` runs it in a unit test.
- **[Versions of jobs' code](../docs/versions.md).** `custody job upgrade` moves running jobs to a new version, and `custody code` chooses the builds that a zone runs.
- **[Maintenance](../docs/operating.md#take-a-zone-down-for-maintenance).** `custody drain undo` brings a zone's jobs back. A drain shows its rate, its time left and what limits it. `--dry-run` says how many bytes must move, and about how long that takes.
- **[Drains send large states first](../docs/drains.md#large-states-go-first),** and stop their jobs last. The receiver holds ciphertext for a moment before the job's Seal brings the key. Such states cross [by TCP](../docs/protocol.md#states-over-tcp) where that keeps up, so allow BBR on links that lose packets.
- **[Auditing](../docs/auditing.md).** The sink signs exports and keeps every record, so exports and audits work without a lost zone.
- **[A check of the database](../docs/sink.md#check-the-tables).** `custody ledger check-database` finds rows that differ from the ledger.
- `custody job list` has `--status` and `--kind`, and `job show` says what a job waits for.
- **[A site in three cities](../docs/deploying.md#three-cities),** with the settings `city` and `leader_city`.
- **[An image and a Helm chart](../docs/kubernetes.md).** A replica can keep [its data apart from its keys](../docs/servers.md#keys-and-data-apart), and `custody replica may-stop` makes a rolling restart a loop. The systemd units are confined further, so a signing token that is a device needs `PrivateDevices=false`.
- **Speed.** A drain of big states is about twice as fast, and a replica writes each state of 4 KiB or more only once. The zone that is drained does not write it at all. [Performance](../docs/performance.md) has the figures.

### Fixed

Each has an account in [bugs/](bugs).

- Steps could be early after the sink's machines were stopped and then rebooted, or were slewed while it had no leader.
- `clocks accept` could postpone steps without asking.
- After a reboot of the sink, a zone's probe that came out of order could delay every schedule. One fast wall clock could make the next reboot wait for `clocks accept`.
- A sender kept a job's state for as long as it did not hear from the receiver.
- A restored sender could call a returned move done, and drop its job.
- A job could stop in a sound zone if another zone changed its keys before it noticed its restore. The sink now retires old keys only once every zone has brought its copies of their records, or you revoke them.
- `lineage visits` could say "never" for a zone that held a disputed copy.
- `job import` could make a job of a total or a count, or make every job again from a file that a spreadsheet had saved. It also refused good files.
- `job import` and other bulk commands timed out in their own queue when a zone was slow.
- A job that kept moving was never paid.
- If the sink lost its leader while a restarted replica was still replaying its log, all payments and moves stopped as after a cold start.
- A replica that was killed and restarted was out of its callers' reach for seconds, and could give up the lead for that.
- A change such as `job retire` or `job create` could take effect long after its call had timed out.
- A halted sink confirmed a revocation that it could lose, and revoking the sink's certificates could lock out workers.
- An archive whose storage was not mounted could hide payments, and a read-only off-site log could stop readers for minutes.

## 0.4.1

### The ledger

- A sink with default settings no longer pays steps twice after a restore, and one on empty disks does not pass for a new one. A restore that lost no payment or record no longer halts it.
- A restored copy waits for the zones that know better if its log was behind, and no read makes it ship. An idle copy halts once another has gone on, and gives no short list meanwhile. A restored leader of 0.3.1 pays nothing among upgraded replicas.
- A zone keeps each worker's mark, and stores marks with each state.
- A shard begins only an off-site log that most of its replicas see. A new log holds back what the old one lacked, and does not take the old one's backup for its own. `federation excuse --earlier-log` lets a cold shard begin one.
- The leader finds a lost or damaged file of the log, and takes a new backup. `backup_failing` lasts until the log has a whole backup. Damage that a backup meets on a replica is repaired.
- Shipping goes on after the storage has hung, or a backup has filled it. The log's lag outlasts an election.
- Nothing is archived into a directory that lacks the archive's last file or its label, or that the replicas do not share. `ledger archive --accept-lost-files` gives up one shard's lost files. An archive is read again after its storage has hung.
- A shard gives its database up only once every replica runs this release with `ledger=none`. The same goes for its log and `offsite=none`. A dead replica keeps no cold shard waiting for either.
- An outage of the database or the log that all replicas share no longer sends the lead round, which restarted backups and could stop the feed for five minutes afterwards.
- A database that needs an unreadable file of the archive no longer keeps a cold shard waiting. Once you accept that loss, it gets the later payments.
- A leader that cannot copy a database of 0.2.0 hands over. Replicas that were restored from before that copy say so, and no longer blame the database.

### Clocks

- `finalize` brings no due time forward. Clocks that boot ahead, creep or are slewed ahead, and suspended or cloned machines, make no step early, within [these limits](../docs/sink.md#wrong-clocks). A long power cut needs no operator if the clocks are right.
- Payments go on when one machine keeps rebooting, when the clocks jump past the certificates' dates, and when those of an unfinalized shard are set back.
- A job that moves just after the sink's clocks jump forward no longer oversleeps. Nor do those of a worker whose machine was suspended.
- Setting a replica's clock back no longer keeps erased states on its disk.

### Replicas and leaders

- A replica that has run on a backup no longer overwrites the true data on the others, and a frozen leader serves no restored majority. Raft's term now jumps at a cold start.
- Two disks that are rolled back to before a site grew to five no longer outvote the other three.
- Elections no longer put off a write-off, the suspension of a dead replica, the end of a stuck drain, or the checks of other zones' trees and of overdue jobs.
- A replica that only its leader cannot reach is not suspended. A copy of a sink's rows goes on after a long cut.
- A replica that is starved of CPU waits longer before it probes and dials its peers, and hands over less often.
- A replica that is cut off from a zone's workers no longer leads for minutes, after other cuts or on a starved machine.
- `replica remove` signs nothing while a newcomer is absent, and `replica apply` names the replicas that could not sign.
- While nobody reads a server's log, other lines no longer crowd out those of administrative calls.

### Restored and lost zones

- A restored zone finds that out even if it first got new addresses, certificates or a policy, or if its backup is from before `finalize`. After a cold start it waits up to 3 s for its peers. The sink shows it a lost policy too.
- A restored zone signs only Aborts, so it is sound again on its true disks. Meanwhile it gives its jobs to new workers with no Reassign, and lists its false copies as disputed.
- Those Aborts leave no dispute. `audit` accepts them, and names the jobs whose forks are no longer faults. A peer's alarm ends once the zone proves that it has one history.
- A restored zone signs again the records that it lost before a rotation, so their jobs go on. On its true disks it signs its Aborts again, so their lineages outlast a revocation.
- A sender that knows of its receiver's restore ignores a late Admit, and gets the job back.
- A forced rotation brings back no retired key, and reuses no version that `site.json` shows to be spent. `keys list` shows the keys in force, and those of an unfinished rotation as `proposed`.
- A worker obeys a zone that has lost only elections.
- An id that a zone has reserved and not used goes to the next zone that wants it. A run on a backup blocks no id, and a zone that is declared lost refuses creates.
- A shard that is cut off writes off no zone, and a deposed leader answers no dry run of a write-off.
- A dead shard, abandoned calls, a read-only federation file, or a sink that has lost a zone's joining no longer block a write-off or hide its list. `status` names a job that is stranded after the list was given.

### Keys

- A rotation of signing keys stops no job, even if the zone dies before the sink has heard of it. Each replica deletes its retired key. Retired keys alone can neither admit nor abort a move.
- `keys rotate-signing` waits for a slow token until its `--timeout`. With `--revoke` it names a replica that is down, and exits with 1.
- `status` no longer says that a zone with slow tokens cannot sign. `GetReplica` has `keys_on_trial`, and `signing_keys` lists the older keys even if the newest cannot sign.
- A description that was made from a backup no longer brings back a revoked TLS authority.
- A change of the sink's keys or replicas reaches zones that the operator's federation file lacks.

### Requests and answers

- A `finalize` or a write-off that the command itself refuses stops an earlier run's call too. For that, `finalize` needs each site's leader, and otherwise exits with 3.
- A zone's change of keys or replicas waits for every zone, even one that your federation file lacks.
- `Abort`, `RetryJob` and `RetireJob` take an `epoch`, which the commands set. So a late copy of one no longer acts on a job that has left its zone and come back.
- The late copy of a call no longer takes effect after the same command was run again, or after `Finalize` was refused. Changes of policy take effect in the order in which they were sent.
- The Java client calls a repeat refused only with proof, counts a move's patience once, and reports every shard's off-site log. A repeat of a move with less patience left shortens its wait.
- `visits`, `where` and `departures` no longer deny a move that the sink has yet to hear of, that a wrong clock misdated, or that a restored zone forgot. Once the sites are finalized, one wrong clock at a Create, a Retire or a Seal hides nothing either. `SinkJob` has `reserved_ms` and `retired_ms`.
- `visits` has a new outcome, `OVERRULED`, for a copy that the sink refused after a zone ran on a backup. `lineage show` and the console list that copy's records.
- An id that a zone reserved and never used is reported as no job. `job show` used to exit with 3 for ever.
- A kept `Auditor` sees revocations, and an audit finds a restore during it.
- `job list` shows the real job and not a restored zone's copy. `payments` fails rather than join two histories, and its pages fit gRPC's default limit.
- `transfers` lists every open move once, in order of job, also one that awaits only the sink. It, `drain list` and `status` exit with 3 if the federation file lacks a zone.
- The console names a job's holder, marks false branches, and tells a declared loss from a final write-off, even while the sink is down.
- `custody up` returns only once the sink has heard from its zones.

### Files and text

- `job import` refuses averages, totals that are rounded, numbered, zero or in any currency, files that were joined without a line break, and [more rows that are no jobs](../docs/operating.md#import-jobs). `move --file` takes an id that only looks rounded.
- A Java step with half of a character in its text fails, and the Java client refuses such a request. Both used to send "?".

### Moves and drains

- After a cancel or a pause, `drain jobs` and `GetDrain` end their list only once the drain's last move has settled, and `WatchDrain` shows the end only then. `DrainInfo.unsettled` counts those moves. `drain jobs --back` exits with 3 while the drain is running.
- A drain gives no paying job to a worker that fails the job's kind, even a new worker, and no bad job makes it avoid a sound one. Both need upgraded workers, which [rehearse](../docs/worker-protocol.md#orders) a step first.
- A destination whose link to the sink is congested holds up only the jobs that must go there.
- A drain slows to what its receiver's link to the sink can carry, and one that follows a fast drain no longer seals 16 MiB at once.
- In a drain, a dead shard holds up only its own jobs, and a job whose Seal the sink refused as a fork is named. A dry run counts each kind's room apart.
- An eviction keeps its pause and its names while its rule is replaced. `policy set` and `drain watch` no longer exit with 0 when an eviction that left jobs starts again, and `policy set` succeeds once those jobs have gone.
- A flood of moves, or a file's moves to a silent zone, holds up no moves to other zones. Costly rules no longer stall a leader that moves jobs to many zones at once.

### Workers

- Jobs leave a worker that keeps crashing, has no thread or room for them, or fails them all, as soon as a sound one has room. One bad job, or another worker's crash loop, no longer prevents that, and a crash loop gets no sound job held.
- A job that is held for ending workers cannot be moved until `job retry`. A sealed job keeps its room until it is admitted.
- Steps that wait for their own virtual threads are not failed as hung on a busy worker.
- A worker whose connection keeps failing dials again before its zone gives it up.

### Links

- A QUIC link no longer stalls for 8 to 35 s after a lost packet of a handshake, or after its peer stops or restarts.
- Two replicas that dial each other at once no longer stall for 10 s or more. On busy machines, new leaders no longer wait behind probes of dead replicas to reach each other.
- A link stays on QUIC if it heals during a trial of gRPC, or if its process was only short of CPU. Quiet senders add less parity after an overflow.
- A flood of sockets from one address keeps no other caller out. A QUIC connection is replaced before its key wears out.

## 0.4.0

### Upgrades

- You can [upgrade from 0.3.1](../docs/upgrading.md) one process at a time, under traffic, and go back until you finalize.
- `custody finalize SITE` ends a site's upgrade, and names any replica that is down or runs an earlier release. The API has `Finalize`, and the Java client `finalizeSite`.
- `status` shows each site's format and each replica's release, and says when a site can be finalized.
- `custody up` keeps the format of a local cluster that an earlier release made.

### The off-site log

- The sink can ship its entries to an [off-site log](../docs/off-site-log.md). It then halts after any restore that lost a payment which a reader had seen, even if every zone was restored too. Make one with `custody ledger init-offsite DIR`, and name it with `--set offsite=DIR`. It begins once the shard is finalized.
- With a log, the database and `ListPayments` get a payment only once it is shipped, about 0.2 s later. While the storage is away, jobs pay on, and a list that would be incomplete fails with `RESOURCE_EXHAUSTED`.
- New clusters of `custody up`, `custody demo` and drills have a log. `--set offsite=none` leaves it out.
- `custody status` reports `offsite_behind` and `backup_failing`, and there are three `custody_sink_offsite_` metrics.
- A sink that waits for its database goes on without it only once no running replica names it. In 0.3.1, a leader with `ledger=none` was enough.
- Without the setting `archive`, the archive is in the off-site log's directory.
- Payments that are dated in the future no longer keep `ledger archive` from freeing the older ones behind them. The command gives the date of the first payment that stays.

### Cold starts of the sink

- After a [cold start](../docs/restored-sink.md#cold-starts), a shard serves nothing until it has checked that it lost nothing. A restored sink could pay steps twice, or give a mark that later halted its true data, and now does neither.
- **Without an off-site log, one zone that is down at a cold start stops every job of the shard** until it is back, or you run `custody federation excuse ZONE --accept-risk`. In 0.3.1 the other zones paid after 10 s. With a log, everything goes on after 10 s, creates and moves included.
- A waiting or halted shard [refuses to be read](../docs/restored-sink.md#reading-a-shard-that-may-have-lost-payments), through gRPC, HTTP and Java too. `ListPayments` fails if `after` is beyond the ledger.
- `sink().info()` has the problems of every shard, and not only of the first.
- A leader that was frozen while the other replicas were restored can no longer serve without that check. If most replicas of a site restart, the site now always holds an election.
- A replica of the sink is no longer ready so soon that a rolling restart counts as a cold start.

### Restored zones

- A zone that was [restored from a backup](../docs/protocol.md#restored-zones) finds that out. It then refuses creates and moves, so it can no longer be drained. `custody status` fails with `zone_restored`, and no longer blames the zone's peers. `GetZone` has the field `restored`.
- A restored zone no longer answers "Created" for an id that it has forgotten.
- A job no longer stops because a restored receiver gave a second verdict after an Abort, or changed its keys. This needs a finalized sink.
- After all of its replicas restart, a zone creates, sends and admits no job until that job's shard has answered it once, directly or through a peer.

### Write-offs

- A write-off has [two stages](../docs/write-offs.md), and the sink decides when it is final. The list is given only then, so a command that fails prints none.
- A write-off that fails with "Nothing was changed" no longer ends a restored sink's wait, which let steps be paid twice. A halted sink refuses a write-off, and no longer lists steps that are too low.
- A job that another zone had admitted from the lost one is no longer stranded, even with `--force`.
- Programs get the command's safeguards from `sink().writeOff(zone, progress)`, or from `WriteOff` and `ListHeads` with `stranded_by`. The 90 s are the setting `write_off_silence_ms`.
- `status` and the console show a zone that is declared lost or written off, and its stranded jobs.
- The console shows each reason for which a drain left jobs, a zone with no worker, and when a lineage was checked. A lookup no longer waits out a site that is down.

### Clocks

- The sink has [one rule for wrong clocks](../docs/sink.md#wrong-clocks). Setting its clocks, forward or back, makes no step sooner or later. Jobs no longer stop when clocks that were ahead are set right.
- A jump of over an hour no longer reaches the dates of payments. `status` reports it as `clocks_jumped` until the clocks come back or you run `custody clocks accept`.
- Steps keep their times while one replica is down and another's wall clock is wrong.
- Finalizing a shard starts the jobs that were created under fast clocks, and that 0.3.1 had stopped.

### Workers

- A worker with hundreds of thousands of jobs no longer stops a zone's new jobs after an election. It lists its jobs in pages.
- Payments that the sink holds back no longer stop a worker's other jobs.
- A worker on which a kind's every step fails no longer keeps those jobs, and `status` names it. `job retry` picks another worker if there is one.

### Commands, files and connections

- `custody lineage visits` says which jobs were in a zone on a day, and whether a job, or any job with a label, was ever in some zones. It and `departures` take `--on DATE` and `--through DATE`.
- `job import` refuses a row of totals in any language, a trailer such as `EOF`, and cells such as `#REF!`, `1.25E+12` and `="00123"`. Give a real job that it refuses as JSON Lines.
- A CSV file needs no line break after its last row.
- `drain jobs ID` finds a drain of any age, and asks for `--zone` if several zones have that id. It says when it cannot be sure of a list that 0.2.0 began.
- A running process no longer swaps its certificate for one that is expired or not yet valid.
- A token that hangs no longer blocks another token of the same PKCS#11 library.
- The feed to PostgreSQL leaves a pooled session's isolation level alone, and `targetServerType=preferPrimary` picks the primary.
- A replica that is compacting a copy stops at once when asked.

### Drills and tests

- Drills [measure evacuations](../docs/drills.md#measuring-an-evacuation). Scenarios gain `site`, `cancel`, `due_at_ms`, `churn`, `workers` and `sink_replicas`. The report gains lateness, each drain's bytes and share of its uplink, and whether the proxies kept up.
- `custody scenario` has `evacuation`, `cut-off`, `sick-zone` and `big-states`.
- `custody drill --build DIR` runs another release's replicas and workers.

## 0.3.1

### Requests, answers and files

- A call that was answered never takes effect again, however late a copy arrives, and a repeated create is not refused while its first copy makes the job. A late reservation, even a deposed leader's, takes no id that was given back.
- A move hears "already there" only once the sink has confirmed the job's arrival, so a repeated `move` no longer succeeds while the old zone can still pay. Until then `GetJob` says `arriving`.
- A move of an earlier epoch hears `EPOCH_NOT_HELD` even if the job is now stranded or disputed. A move whose receiver is written off as it admits the job has one outcome, and its drain counts or names the job.
- The Java client's repeat of a move hears the first outcome even if that was a refusal and the job has a new epoch. A call whose reply was lost is not called a refusal. A move with your own id whose first outcome cannot be learnt fails, and gives no outcome.
- The Java client keeps its calls in order when it dials again, and passes over credentials that have expired or whose zone is written off.
- `policy set --stay` follows the rule's eviction even if another rule has changed since.
- `retire` ends a job that is just coming back from a move, and `abort` misses no waiting move.
- After "done" or "retired", no later leader reads the job as sealed or waiting. This costs a move one more commit at its sender.
- A state that a rule forbids is not logged by a repeated create or by a deposed leader. This costs an arrival one round trip inside its zone.
- Commands answer at once for a stranded job, and for a job that is already in another operator's zone. They exit with 3 if the sink is silent about a job, or the federation file lacks its zone. `payments` refuses an unknown job.
- `drain jobs` lists only the drain's own moves. A waiting eviction can be paused. A drain uses a zone that joins while it runs, tries again where room has returned, and names no job that has since left.
- A drain is refused if another is taking any of its jobs, and a cancelled drain names each job that it did not move. Room on workers of other kinds draws no jobs to a zone.
- Moves to a closed, stopped zone, floods of repeats, bursts of calls and costly rules hold up no other work. A zone that is full of refused outcomes still gives ten a second.
- A zone whose workers have over 256 kinds is sent no job that it cannot run.
- Over HTTP, a number or a boolean is refused as a `state` or any other bytes. It was read as base64.
- An import keeps a state's bytes or refuses the file. It makes no job of a rule, a footer, a second header, a rounded or marked-up id, or a row that was cut off or is too wide. It keeps an empty label from JSON, and reads tables from psql and Markdown.
- `transfers` also lists a requested move that has been admitted and waits for the sink.

### Write-offs, keys and evidence

- Only the sink writes a zone off, and not while it or another zone hears that zone, unless you add `--force`. No file or version number causes or escapes a write-off.
- A write-off's list has every stranded job that still owes, and no job is on two lists. A write-off ends the alarms about its zone.
- The audit finds a zone that has lost records that its peers have copies of, and handles long lineages in a small heap. `lineage show` names a disputed job's holder.
- `lineage` and `verify` exit with 3 for a halted sink or an unknown zone. So does `audit` while the sink awaits its database, and `payments` if a restore cuts its list short. `verifier-go` reads every federation file.
- A restored `root/` or home reuses no number that its site has counted, so `replica add` needs its site to be up. A restored zone says "done" of no false branch, and edits of the federation file take turns.
- No site can label its metrics with another's name, and idle strangers cannot use up a port's connections.
- A forced write-off waits for the sink's database even just after a cold start. `job list` shows each disputed copy of a job on a row of its own, beside the real one.
- Prometheus believes no site at another's host or port, and warns of a site that lacks a newer description. `verifier-go` refuses the malformed records and fields that `custody verify` does.
- An upgrade in place never runs the old release's code from its start-up cache.
- A write-off waits for a zone that only the operator cannot reach. It ends its zone's disputes however far the false branch went, and `GetJob` names that zone in `forked_by`.
- A restored zone's drain counts no move that the sink refuses, and a true job that comes back there is not disputed for a false one. "Returned" waits until the sink has the Return, and a move that a write-off kept from the sink hears `STRANDED`.
- A site's directory from a backup takes back no revocation. A key that root adds belongs to its replica's user. `lineage where --at now` counts records that a fast clock dated later.
- `down` follows links and renames, and `up` goes on without removed replicas and written-off zones. A local cluster that is down keeps its ports from other local clusters.

### The sink, its database and archive

- A log of 0.2.0 replays every rule as that release judged it.
- A job that paid a negative amount, or a blank name, on 0.2.0 pays again after the upgrade.
- `ledger archive` frees only what its own limit and the database allow, whatever an earlier run began, and only once it has read the file. It judges age by the sink's clocks, and `--every` outlasts a bad federation file.
- The database is fed in order through a restore, and refilled if a restore left a table empty. A backlog goes in smaller transactions if big ones fail, and `.pgpass` works with several hosts. The feed works through a pooler.
- The upgrade from 0.2.0 ends a dead leader's connection to the database, and reads each payment once.
- After a majority of its replicas restart together, the sink [asks its zones and its database](../docs/restored-sink.md) before it pays, so a restored one pays nothing again that they know of. A restarted replica is ready once its start is logged, which takes about 200 ms more. While a zone is silent, no job can be created in any.
- A zone stores the sink's marks as it gets them, so one that loses its leader still exposes a restore. It logs about two entries a second for each shard for that.
- Setting the sink's clocks forward [makes no step early](../docs/sink.md#due-times), and a dispute among them makes none late once it is over.
- A new job's schedule begins when it is created, not at its first payment. Existing jobs keep theirs.
- A leader that lacks the setting `ledger` or `archive`, or keeps failing to feed the database, hands over to a replica that has the setting. If there is none, `status` reports the missing `ledger`, and nothing is archived.
- Listing or replaying a job among big payments no longer holds up the sink, and replays from the archive share their reads. Reading archived steps of many effects no longer exhausts its heap.
- `archive_unreadable` and `clocks_disagree` now page, since jobs wait under them. Commands no longer take a halted or waiting sink's word that a job does not exist, nor does `verify --ask-sink` that a record is the last.
- `status` and `ledger archive` report a missing or damaged file of the archive before a job needs it.
- A replica that kept a halt no longer overwrites the true data that was put back on the others. They wait and `status` names it, or they ignore it if it was away.

### Workers and room

- A worker exits with 1 whatever status a job gives `System.exit`, so it is restarted. The Node worker takes up a new certificate by itself.
- Moves, drains, dry runs and reassignments go by a job's present size, and wait while a zone's room is not known. A zone's own jobs get its room before arrivals.
- Jobs' sizes, and any number of jobs that are held for ending their workers, outlive an election.
- `status`, the alerts and the console also take lateness from the sink's due times, so they see a stopped job whatever its worker says.
- Hundreds of late jobs hide no other from `status`.
- Any number of steps that sleep through interrupts stop no other job for good, unless they sleep in native code or on a class's initializer. Jobs that hang at their first step stop none that has paid, after a restart too.
- A Start that was held up no longer delays its step.
- The Node worker fails a step that it cannot encode exactly, and repeats no write just for being late.
- A dry run spreads jobs as its drain would.
- A worker's death no longer exhausts its leader's heap.
- A job's own libraries win over the worker's, and its steps find its jars' services.
- Time that a step waits for a core does not count towards `step_timeout_ms`.
- The Node worker survives elections and new authorities, reports lateness, and runs on Node 25 and later.
- Big states, states made by `substring` and steps with many effects no longer exhaust a worker's heap. A worker whose heap stays full ends.
- A job that ends its worker after a slow replay, or from another thread, is found.
- Each jar of jobs gets its own resources and its manifest's libraries.
- A drain sends no job to a zone whose workers of its kind cannot reach the sink, or are full but for one that cannot. It passes over false copies whose dispute has ended. Loads are evened out in a closed zone, and while a shard is down.
- Jobs that wait for the sink to open their epochs hold up no others on their worker. A worker that is over its room gives jobs to any that has some.
- `status` reports jobs that fall behind, a worker that obeys no orders, any record that is stuck, and moves that wait for a zone's workers (`moves_waiting`).

### Links and leaders

- Moves to or from a zone that cannot sign wait with their jobs running. To know that, an idle replica signs once every 5 s.
- A destination that gives no verdicts holds up no other part of a drain, and moves that wait for a dead shard crowd out no others.
- A big state, request or page crosses a slow gRPC link once. It used to be begun again for ever.
- A link whose MTU falls below QUIC's packets turns to gRPC. So does one that limits UDP to a trickle, once a trial shows TCP to be much faster.
- A leader hands over if other sites cannot hear it, or if a zone's workers reach only its followers.
- A worker sends payments again only if they were refused or lost, so a narrow link to the sink recovers from a cut. A reply that a cut held up no longer delays the job's next step.
- A busy zone no longer fills its link to the sink with copies of its own calls, directly, through a relay or after a change of carrier, and a process that waits for a core keeps its share of a link.
- A shortage of CPU, or reordering, no longer cuts a link's pace, and a process's links no longer deadlock over room for half-arrived messages.
- A replica that is short of CPU gets through a storm of dials, and quiet senders no longer take a full queue for a lossy link. Where losses come in bursts, small messages get their parity sooner, for 3% more bytes.
- Two zones that both reach the sink through a relay can still move jobs to each other after an election.
- A follower catches up over a slow link.
- A stalled reader of the log hangs no server: past 4 MiB, lines are dropped and counted. A replica that hangs fails its probes. A worker warns of the sink's refusals once in ten seconds. The log always says so when a replica refuses a connection.

### Replicas

- A replica restarts in a locale with other digits, and opens a log that was named with them. `keys add-signing` never overwrites a key, and needs a file system with hard links.
- A replica that drops outdated data during a copy still makes a majority. A copy gives back deleted rows when the disk is short.
- One rolled-back disk can no longer lose a commit while another replica has dropped its log for a copy.
- Vouching revives a site whose survivors include a suspended replica. A repeated vouch still heeds the replicas that answer.
- A file that cannot be read is rebuilt from the other replicas, once they have shown that they can do without it. Damage to the log's last batch is reported, and not taken for a torn write.
- After a wrong vouch, a replica whose last applied entry the others lack stops, and does not follow them with other rows.
- A copy goes on where its link broke, and leaves a frozen source within seconds.
- A follower that has stalled, or is copying, no longer helps to depose a leader that the others hear. A stalled leader on a busy machine hands over sooner.
- A zone's replica that was removed while it was down erases its states when it is started with the new federation file. Restarts put off no erasure.
- A replica that the federation file omits still starts while its site counts it, and exits with 1 if no other replica can say. If it was readdressed, a line of text in `tlsAuthority` keeps its address.
- No site stores a description, from a caller or a federation file, that takes back a removal or a revocation.
- HTTP calls for records, at a zone that cannot sign, hold up no other listing.
- A removed replica exits and erases its states even if its disk was damaged or it was still catching up, and no longer holds up a restart.
- Several replicas can be replaced at once, and the command interrupted, without stopping the site's signatures or hiding it from the others.
- `status` fails while a replica is catching up or cannot sign with its roster's key, and when its file lacks one of the sink's replicas. A token that hangs no longer hides its replica, and a retired key never returns to the roster.
- A federation file that was unreadable for a moment, or that changes but keeps its time, is read again. `--json` and `--csv` are UTF-8 in every locale.

## 0.3.0

### Payments

- The sink pays no step before it is [due](../docs/sink.md#due-times), so a move, drain or restart no longer makes a job pay at once. A job that falls behind pays each overdue step.
- A step waits, unpaid, while its worker has no room for the state that it leaves. Growing states no longer end the worker.
- A replay is compared with the ledger. If it differs the job fails, `job show` names the step, and the old code resumes it.
- A zone stores and seals only states that the sink confirmed, and asks it before retiring a finished job.
- The sink's replicas always hold the ledger. [PostgreSQL](../docs/sink.md#postgresql) is fed from it shortly after, so its faults stop no payment.
- `custody ledger archive` moves old payments off the sink's disks. They can still be read.
- A sink that is restored from a backup [halts](../docs/disasters.md#the-sink-has-halted).
- A write with a bad effect gets its own result, where the sink refused its whole request.

### Moves and drains

- Sites talk over erasure-coded QUIC, so lost packets and big states no longer cost round trips, and no kernel setting is needed.
- With over nine zones, idle ones ping each other less often, so a cut between two that exchange no jobs shows a few seconds later.
- The Java client holds back only the destination that floods a leader, so moves to a dark zone get no others refused.
- A cold drain is about 2.5 times as fast, for under two fifths of the CPU.
- A commit and its signatures take one round trip among three replicas, and a moved job's first payment comes a round trip sooner.
- Big states, reads and dry runs delay small moves much less, and audits are several times faster.
- A move to a zone that lacks the job's kind or room is refused, unless no zone runs that kind. One to a zone with no worker waits, if any zone can run the job.
- A repeated move hears its first outcome, wherever the job has gone. A repeated `job create` succeeds, and `job import` counts `already there` and `already ended` apart.
- `transfers` lists moves that wait unsealed, and `abort` ends them. `drain cancel` asks for its sealed jobs back.
- `drain jobs` lists where a drain's jobs went, and `WatchDrain` misses none. `zone close` and `zone open` close and open a zone without draining it.
- A `--stay` rule is enforced until no job is out of place.
- Transfers to a written-off zone close by themselves.

### Workers

- A worker hands its jobs over on SIGTERM, loses them if it alone cannot reach the sink, and shares them with one that joins.
- A job that ends its worker's process is held as failed, and jobs that hang no longer stop their kind. `custody job retry` starts a failed job again.
- Jobs compile against the Maven artifact `custody:custody-job`.

### Replicas and keys

- A leader that is slow, or cut off from sites that a follower hears, [hands over](../docs/architecture.md#leaders) within seconds. Sites spread their leaders over shared machines.
- A replica that is silent for two minutes is [suspended](../docs/architecture.md#after-a-restart), so the others can restart without it.
- An erased state leaves a zone's files within five minutes, where it took a day. So a zone's replica that is away for over 150 s is rebuilt from a copy. The sink's catch up from the log, which may take a quarter of the free disk.
- A copy fetches only the rows that differ or are damaged, resumes after a crash, and needs no room for a second one. Stored rows are checked for damage daily.
- A replica refuses another installation's data.
- A change of keys or replicas reaches every site by itself, and is safe to interrupt and run again. `CustodyClient.open` follows the federation file.
- `custody replica readdress` gives replicas new addresses.
- States' hashes are salted in new records, and other sites see only the class of a job's exception.

### Watching and auditing

- `status`, the alerts and the console report [the same problems](../docs/runbook.md), and say what to do. The console names the jobs that a drain left, and fits a phone.
- `--health` serves probes, and a worker's metrics. There are metrics of payment lateness and disk use, and `grpcurl list` works.
- Administrative calls, denials and slow moves are logged. A move's reply says where its time went, and handoff times include drains.
- `job list` shows each job once while jobs move. Without `--zone` it also reads the sink, and is incomplete while a shard is silent.
- `audit`, `job show`, `lineage` and the console say which jobs a write-off has stranded.
- `verify --ask-sink` checks that an export is not cut short. `departures` reads only its period, and notices a record that is left out.
- Drills have the faults `slow` and `maroon`, shape UDP packets, report `first_payment_ms` and `payments.early`, and fail if they cannot play a scenario as written. `blackout_ms` ends when the job may step.

### Fixed

- A database that was failed back could pay steps twice.
- One wiped disk while a replica was being added could lose a commit.
- Damage in the middle of a log could pass for a torn end, and damaged rows could be kept.
- A release could change records that were already signed. A replica whose records differ from its majority's now stops.
- A drain could succeed while the emptied zone could still pay, or leave a job for a rule that had been lifted.
- Jobs could be sealed to a zone that the sink did not know or had written off.
- A state that the receiver's rule refused entered its log, and could be sent again.
- `federation write-off` could exit with 0 before every job that was sealed to the zone was in its list.
- `keys revoke-old-tls` could lock out running workers. It now waits for them to use their new certificates, unless given `--lock-out-workers`.
- A removed replica could still speak Raft, copy states, call other sites and serve clients, and its number could be reused. A certificate could outlive its revocation.
- One rule, big creates, unread replies or too many jobs could kill a zone's replicas. A dead shard could block every create.
- A backlog towards one zone could starve moves to others, and a drain over a slow link stopped more jobs than it could carry.
- An audit with a federation file that lacked a zone accused that zone's peers. It is now incomplete.
- A signing token that came back was not used, `--proxy` looked its name up only once, and a wrong clock at boot kept a replica down.
- HTTP callers that hung up kept their connections, slow reverse DNS delayed scrapes, and a stopped console went on showing old data.
- Ids that `--csv` escaped did not read back, and a missing locale garbled text that was not ASCII.

## 0.2.0

Data and federation files of 0.1.0 open unchanged.

- The sink can be founded as [2 to 64 shards](../docs/sink.md#shards). The client, the command, workers,
  the console and drills all follow them. A worker in another language needs [a stream for each](../docs/worker-protocol.md#shards).
- A sink caches 6 million jobs by default.
- A flooded zone refuses moves sooner, and answers every call that a full queue turns away.
- Streams reconnect sooner after a cut, a backlog is sent once, and drains over long links are faster.
- A new leader first dials the zones that moves wait for. An earlier fault no longer slows the replacement of a silent one.
- A replica starts with about half the CPU. Releases include `lib/native`.
- A zone's memory grows far less under drains, and stays under 1 GiB with the biggest states.
- `job import` feeds every zone at once. A refused file of JSON Lines names the cause.
- Drills have `"shards"`, two more checks and `longest_stall_ms`. A field that is given twice in a scenario is an error.
- Fixed: rotating signing keys from a machine whose clock was behind the zone's made earlier exports fail to verify.
- Fixed: hundreds of workers with a backlog could fill the sink's heap.
- Fixed: on starved cores, a site whose replicas all restarted could go 40 s without a leader.
- Fixed: `status` reported a leader that had just been elected as cut off from its neighbours.
- Fixed: a replica that was cut off during `keys rotate-tls` stayed out of its site until it was restarted.
- Fixed: a move that ran out of patience could be answered `IN_ANOTHER_MOVE`.
