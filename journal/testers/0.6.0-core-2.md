# The core of 0.6.0, second round

The second tester of the core (a model) read commit 49970280, and ran unchanged processes on four cores for an hour. No speed was judged.
Each name is a script, on top of `corelab2.py`. None has been run against a fix. Paths are under `core/src/main/java/custody/core/`.
Three finds lose jobs, and each needs a destroyed zone. No step was paid twice or from a wrong state.

## Finds

### 1. `archived-step-makes-a-state-count-as-nowhere`: rank 1, T10 and T13

- **What happens.** Ten jobs have copies of step 100, and that step is archived. The archive is whole. The zone's standby is replaced, and the zone is destroyed before the new one has the copies. The write-off strands all ten, though the old standby is sound and gives their states.
  A zone that is rebuilt fares alike. `zone recover` lists ten of ten protected jobs as lost, and the manual says to retire those. Left alone, they pay again.
- **Cause.** `sink/reads/StateHashRead.step` leaves out a hash that is in the archive, and does not say so. `standby/Fetcher` then drops the state as unknown, and counts that as a final no.
- **Fix.** Count such a state as a doubt. Mind steps in doubt and archive files that were given up, or a recovery never ends.
- **Runs.** The write-off failed 2 of 2, and so did the recovery. Both controls passed. A takeover passed in its one run.

### 2. `lent-state-is-refused-by-the-senders-rule`: rank 1, T13

- **What happens.** A sender with no standby has a `leave` rule that allows only the receiver. Ten moves are done, and the receiver is destroyed at once. Its standby stores none of the lent states, and all ten jobs are stranded. A standby whose `enter` rule allows only the receiver does the same.
- **Cause.** The sink's head is still the Seal. `Fetcher.Check.store` takes the sender for the holder, so `CopyLog` judges the wrong pair of zones. Only `Giver` was mended for this.
- **Fix.** Have the lender bring its Admits to the sink before it offers. Or judge the copy by the Seal's receiver.
- **Runs.** Each rule failed once. The control passed.

### 3. `only-50000-lent-states-are-offered`: rank 1, T13

- **What happens.** 70,000 jobs are drained in under 30 s, while the receiver is cut from its standby. The receiver is then destroyed. The standby fetches 50,000 states, and idles while the other loans end. About 20,000 jobs are stranded. The known issue needs a receiver that is over 40 s behind.
- **Cause.** `standby/Loans.offerIfSilent` offers the same newest 50,000 each time.
- **Fix.** Offer them in turn.
- **Runs.** 2 of 2 failed. The control, with 40,000 jobs, passed.

### 4. `costly-rule-freezes-a-standby`: rank 2, narrow

- **What happens.** A zone has a `stay` rule near the limit of cost, and a new leader. While it takes over 1,000 jobs, it answers nothing for 14 s. As a sender that keeps 1,000 states, it does so for 5 to 10 s.
- **Cause.** `takeover/Review` and `standby/Eraser` judge whole batches outside `RuleTime`. By reading, `Loans.endSome` does too.
- **Fix.** Stop when the turn's time is up.
- **Runs.** The takeover failed 1 of 1, and its control passed. The sender failed 2 of 2, and had no control.

### 5. `moved-job-replays-a-hundred-steps`: rank 3

- **What happens.** Ten jobs pay four times a second, and a step takes 100 ms. After a drain they pay nothing for up to 8.4 s. The changelog gives this cost as one round trip. Jobs that paid once a second were not hit, in one run.
- **Cause.** By S10 the job leaves with its stored state, which is up to 100 steps old.
- **Fix.** Say so in the changelog and the manual.
- **Runs.** 2 of 2 failed. With `offsite=none` the wait was 0.5 s, and on 0.5.0 it was 0.2 s.

## What held

- **Faults at random, in two runs** (`measure-core-under-faults`). There were four zones, one of five replicas, two shards and 160 jobs. Leaders, pairs of replicas, a worker and a whole zone were killed. Links were cut, and the off-site log went away. There were two drains and three takeovers, each undone. Each run ended with a zone destroyed amid moves, taken over and written off.
  Of 5,854 requests to move, 5,407 were done. Every outcome of a surviving zone was the same when repeated. A checker computed all 104,261 payments again, and none was wrong. No job was stranded or stopped, no process exited, and both audits passed.
- **Loans, consent and three shards** (`measure-loans-consent-and-shards`). A lender lost its leader as its receiver was destroyed. The standby fetched all 30 states, of up to 4 MiB. It took the jobs over by consent after 183 s, despite an election at a shard. The states left the lender's disks within five minutes.
  Two zones were then written off, with a shard down and a standby closed. The write-offs waited, said why, and stranded nothing. All 3,540 payments were right. A first run failed only because the script did not excuse the dead zones.
- **100,000 jobs** were drained with no cut, and their receiver was destroyed. The standby fetched the 31,649 copies that it lacked in about 10 s, and took every job over.

## Leads

All are by reading.

- In a takeover, a job that counts as nowhere is not fetched again until the absence, the policy or the stamp changes. So find 1 may also leave jobs there, with many jobs or an archive that is away.
- A plain cut between a lender and its receiver makes every standby of the receiver fetch all lent states that it lacks. With several standbys that multiplies the traffic and the disk.
- A giver refuses a fetch for good by the holder's `leave` rule as it last heard it, though the holder may have lifted that.
- A worker counts a checkpoint as stored once it has offered it. One that the zone drops, as while the log is away, is not offered again for 100 steps.
- A zone takes arriving jobs to be as large in the heap as those that it has. A rehearsal may be wrong if their labels differ much.
- Not tried: full disks, floods of calls, `--give-up`, rotations of keys and frozen leaders under faults, a zone restored from a backup, live jobs, and slow or lossy links.
