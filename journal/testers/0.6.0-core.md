# Custody 0.5.0: the core, second round

Commit 331b0fd0. Each name is a script that runs unchanged processes, on top of `corelab.py`. None has been run against a fix.
No find loses data, or pays a step twice, early or wrongly. The handlers of moves held. Every find is in an operator's procedure, followed as the manual or the command gives it.
Paths are under `core/src/main/java/custody/core/`, unless they say otherwise.

## Finds

### 1. `recovered-jobs-escape-the-stay-rule`: rank 1, P50, P49, P179

- **What happens.** z01 is evicting its EU jobs when it is put back on a backup from before they came. The operator follows "A zone was restored": step 4 sets the `stay` rule again, and its eviction ends with "0 of 0 jobs moved". Step 5 then resumes the EU jobs from their standby. 9 of 10 pay on in z01, against the rule in force. `status` says `well` and exits with 0. `policy set` with the same rule exits with 0 too, and starts nothing. By reading, this lasts until z01's next election, and a rebuilt zone does the same.
- **Cause.** `restore/Repairs.recoverLost` resumes a job with no look at the policy. `drains/Evictor` scans once for each rule, and `Evictor.onChanged` judges again only a job whose head is a Takeover. A resumed job's head is a Reassign, so it never enters `outOfPlace`, which both `status` and the eviction's restart go by. This is the sibling of `taken-over-job-escapes-eviction`.
- **Fix.** In `Evictor.onChanged`, judge every job that becomes held by anything but a Create or an Admit. Have `zone recover` say how many resumed jobs the rule forbids.
- **Runs.** 2 of 2 failed. The control passed, 1 of 1.

### 2. `drained-zone-stops-with-jobs-sealed-to-it`: rank 2, P184, B14

- **What happens.** The link between z01 and z02 cuts out for 16 s, just as z02 seals five jobs to z01. z01's operator follows "Take a zone down for maintenance". The drain exits with 0 and no warning, and the zone is stopped. The link heals, and the five jobs run nowhere until z01 is started again. `status` fails, but by then the machines are off, and `abort` needs z01. Promise 4 excludes a receiver that is down, but the manual calls this task safe while jobs move.
- **Cause.** A drain looks only at the zone's own jobs. `DrainCommand.awaitPeersKnowingItIsEmpty`, in `cli`, leaves out silent links and says nothing of them. The sink had all five Seals, and z01 had called z02 silent.
- **Fix.** After a whole drain, ask the sink for heads that are sealed to the zone, and wait for them or exit with 3. At the least, name each silent peer and say not to stop the zone yet.
- **Runs.** 2 of 2 failed. The control passed, 1 of 1.

### 3. `undo-picks-an-older-drain`: rank 2, P48, P42, P183

- **What happens.** z01's US jobs were moved away for good by label. Later an eviction's three canaries stop on a broken worker, and the command says to "run `custody drain undo z01`". That brings back all 30 US jobs, leaves the canaries stopped, and exits with 0. The manual says that it undoes "the zone's latest drain". By reading there are two more ways in. The same advice under an undo's canaries names the *other* zone. And after a maintenance drain that moved no job, the manual's step 3 undoes whichever drain came before.
- **Cause.** `UndoDrainCommand.latestDrain`, in `cli`, passes over evictions, undos and drains that moved nothing, however old the next one is. `DrainWatch.print` gives its advice with no id.
- **Fix.** Always print the id, and for an eviction say to lift the rule first. With no id, refuse if a later drain that was passed over moved a job or closed the zone, unless it only repeated the chosen one.
- **Runs.** 2 of 2 failed. The control passed, 1 of 1.

### 4. `stopped-zone-blocks-a-replica-removal`: rank 2, P60, P191

- **What happens.** z02 is drained and stopped, and `status` passes. The sink moves to three new machines: `replica add`, and `replica remove sink 1 2 3`. Each run exits with 3: "z02 is left out … The change is not in force at those sites", and offers to send z02 the `site.json`. In fact nothing was removed anywhere, and the sink has six voters. An operator who believes the message stops the old three, and no job pays. The manual says that the command succeeds "once every running site has stored it", and that zones which were down learn later. A zone's replicas did the same. Removing one at a time works, with the same message and exit code.
- **Cause.** `SiteChange.remove`, in `keys`, first applies an empty removal and then one for each serving replica. Each ends in `tellOthers`, which throws if any site is down. `Announcement.to`, in `cli`, words that as if the whole change had been made.
- **Fix.** Go on past zones that are down, and fail at the end. Or say which replicas still count, and must not be stopped. Mend the manual's "every running site".
- **Runs.** 2 of 2 failed. The control passed, 1 of 1.

### 5. `restarted-worker-never-finds-its-zone`: rank 2, P191, P14

- **What happens.** z01's three replicas are replaced one by one. The manual's steps give the new federation file only to the new replicas. The worker follows by itself, and `status` passes with no warning, since the operator's own file is new. At the worker's next restart it dials the three old addresses for ever, and all the zone's jobs stop. It is connected to the sink, which has the new description. `journal/fine-points.md` says that a process needs only "one site that still answers as listed".
- **Cause.** A worker learns descriptions only from its zone's orders, and keeps none. Only the client has `SiteNews`. Nothing reports the version of the file that a worker started from.
- **Fix.** Let a worker that cannot reach its zone call `GetSites` at the sink. Have `status` warn of workers whose files list none of the zone's replicas. Add the step to the manual.
- **Runs.** 2 of 2 failed. The control passed, 1 of 1.

### 6. `new-zone-gets-jobs-before-its-policy`: rank 2, P190, P49 in spirit

- **What happens.** An eviction in z01 has left 20 EU jobs that no zone would take. A zone is added by the five steps of `docs/sites.md`, which are "safe under traffic". Step 4 announces it, with no rules yet. Step 5 bars EU jobs two seconds later. By then the eviction has sent all 20 there, with their states, and nobody asked for a move. They cannot leave, since no zone takes them. By reading, any running drain does the same. No rule that was in force is broken.
- **Cause.** The manual's order. A new zone is open and allows everything, and `Evictor` and `DrainDestinations.addNew` use it at once. The code expects the other order: `GovernanceHandler.isNew` says that a new zone "needs its rules before the sink knows it".
- **Fix.** Set the policy before the announcement, as the control does. Better, found a joining zone closed.
- **Runs.** 2 of 2 failed. The control passed, 1 of 1.

### 7. `watched-drain-hides-the-only-copies`: rank 3, P89

- **What happens.** z02 is z01's only standby. It is drained as "Drain a zone" shows, with `--detach` and then `drain watch`. Both exit with 0, and neither warns that z01's only copies are there. By reading, neither waits for copies to move to another standby, nor for the peers to hear that the zone is empty.
- **Cause.** Only `DrainCommand.call`, in `cli`, runs `CopyHandOver` and `awaitPeersKnowingItIsEmpty`. `ChosenDrain.watch` does not.
- **Fix.** Do both at the end of `DrainWatch.follow`, for a whole drain.
- **Runs.** 2 of 2 failed. The control passed, 1 of 1.

## What held

Each was tried once, on four cores, with two or three zones and one shard.

- **Operators at random, for 100 s.** Six callers started, paused, paced, cancelled and undid drains, changed all three rules, closed zones, and moved, aborted, paused and retired 232 jobs, some live and some of up to 200 kB. Meanwhile leaders were killed or frozen, links were cut, and keys were rotated. No process exited. In all 368 drains and evictions the counts agreed with `WatchDrain`, the list of moved jobs and the names of those left. All 842 outcomes of moves were the same when repeated. An independent checker computed the 11,931 payments of the 200 jobs that were not live again, and none was wrong. The last rule was enforced, and `audit` and `status` passed.
- **The longest text.** 6,000 jobs had ids of 128 Chinese characters and nearly 2,048 of labels, and their drain had the longest id and reason. The import, the standby copies, the drain, its undo, the lists, a takeover's dry run and the audit all worked.
- **28 odd rules,** with overflows, bad time zones, wrong types and deep nesting, were refused, or were judged or failed job by job. None ended a leader.
- **Governance under moves, with a third zone stopped.** All replicas of a zone and of the sink were replaced, one at a time, and another zone's keys were rotated and revoked. No move failed, and the longest took 1.3 s. The stopped zone and its worker came back with an old federation file, and caught up within 20 s.
- **Rotations that could not finish, and then a takeover.** The holder rotated twice and the standby once. All jobs paid on, and four exports verified.
- **New authorities under traffic.** Two zones and the sink each ran `rotate-tls` and `revoke-old-tls`, beside constant moves and 40 drains of 200 states of 100 kB. Every drain succeeded, no move took over 2.3 s, the ledger was right, and `audit` passed. Three of about 700 moves failed (see the leads).
- A drain of only paused jobs, to workers that had never run their kind, ended in 0.3 s. Half a character in a job's id is refused over HTTP.

## Leads

All but the last two are by reading.

- A zone asks only other zones for a description that it missed (`peers/SiteNews`). In a federation of two, one that was down while the other got new replicas or a new authority never learns of it (P191).
- A replica reads its federation file again only while it has no leader, and only for its own site. The manual says that running processes read it again by themselves.
- `replica add` writes the federation file at once, and any election logs it. Started newcomers then vote before `replica apply` has given them keys of the roster.
- A `stay` rule is refused while 32 drains are unfinished, and other zones' undos count towards those.
- `drain undo` with no id sees only the last 20 drains that ended.
- Seen in two runs: just after `rotate-tls`, a running Java client or `drain undo` fails at once with "not from an authority that the federation lists". It has yet to hear of the new authority. `Session.failAllIfRejected`, in `client`, could first ask another site. By reading, a call that may have acted fails as not a refusal, which is right.
- Not tried: five replicas under faults, several shards, floods at the limits of rate, failed reads and syncs, and copies of rows during a drain of large states.

**What came of the first four.** Zones now ask the sink for descriptions too, and the manual no longer says that replicas read their file again. The `stay` rule [is fixed](../bugs/stay-rule-is-refused-beside-32-drains.md).
Newcomers still vote before they have keys, which by reading does no harm. `replica apply` passes through the same state on purpose. Only a newcomer that runs and has caught up gets a vote, and the old majority can still sign.
