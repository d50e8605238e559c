# Suspension

**Problem.** After a restart a replica asks every other for its log ([restart-gate.md](restart-gate.md)). With one of
three machines dead, a clean reboot of a second stopped the zone until an operator vouched for a disk, and so took a
risk on an ordinary day.

| Option | Why not, or why |
| --- | --- |
| Skip any one silent replica, as the lost minority | Fails the model: the silent one may hold the only other copy of what the asker lost |
| Remove the dead replica, and add it again later | Fails the model, and the quorum shrinks |
| A token written at a clean shutdown | It is restored with its disk, and misses power cuts (reasoned) |
| A boot counter kept elsewhere | Misses a rollback within one run (reasoned) |
| **Log that the replica is suspended, and promise it nothing from then on** | A survey can skip it, since it holds nothing that the others lack |

The first draft only stopped counting the suspended replica, and kept feeding it. It lost nothing in the model, but could
stop a site: the suspended one alone kept the entry that suspended it, so every floor demanded a log that could not
campaign. A wiped survivor also waited for ever, since its own disk showed no suspension. Hence no entries at all, and
the longest log decides whom to wait for.

## What building it changed

- **The leader asks; it does not listen.** A suspended replica gets no appends, so it has nothing to answer. Taking any
  message as a sign of life would return one that can send but not receive. The leader asks for its standing five times a
  second, and only answers count.
- **The library is not told.** Its voters never change. The entry is a membership operation of our own that carries the whole
  membership, and requests to the suspended are dropped on their way out.
- **A replica that returned got no entries for up to a second,** since the library had been backing off from the requests
  that were dropped. The simulation's hasty leader then suspended it again, over and over. The commit of a return now ends that.
- **Silence was first counted within one term,** so that [an election put off a suspension](bugs/blip-puts-off-a-suspension.md).
- **Beginning afresh nearly weakened vouching.** A vouch covers the replicas that have answered, and a fresh survey has no
  answers yet. The gate keeps what the stalled one had heard.
- **Waiting for learners made a newcomer that was never started block every restart,** since the leader added it, dropped
  it and added it again. It now becomes a learner only once it has answered.
- **Removals take the suspended first,** or five voters with two suspended could become four with two.

## Can the tests fail?

The simulation suspends after 5 to 16 ticks, so that suspensions and returns race with everything else. Each run ends by
killing one replica for good, and then cutting the power of the rest. Each rule was taken out in turn:

| Rule taken out | Scripted test | Simulation, 300 seeds |
| --- | --- | --- |
| Sending it no entries | Fails | Fails: the site stops |
| Cutting it off from the append, not the commit | Fails | Fails: a commit is lost, at seed 7 |
| Cutting it off until its return is committed | Fails | Fails: a commit is lost, at seed 295 |
| Not asking for its vote | Fails | Fails: the site stops |
| Not campaigning while suspended | Fails | Passes |
| Waiting while the suspension is uncommitted | Fails | Passes |
| Waiting again after an uncommitted return | Fails | Passes |
| Beginning afresh | Fails | Passes |
| Skipping it at all | Fails | Fails: the site stops |
| At most a minority | Passes | Fails: the site stops |
| Waiting for learners | Fails: a commit is lost | Passes |

Random faults missed five of eleven, so the scripts follow the model's counterexamples. The table is of the first version.
Later changes altered what each seed does, and the second fault then showed first as a site that stops.

## On separate machines

This was the last 8 minutes of [the soak](separate-machines.md#a-soak), under its traffic. The leader of z03 was destroyed for good,
and its successor suspended it 123 s later. Each restart was unaided, and each figure is from one run.

| Power lost by | From the start of the processes: elected | Leading | First move done | The slowest move |
| --- | --- | --- | --- | --- |
| The new leader | 1.4 s | 2.6 s | 3.0 s | 5.8 s |
| Both survivors | 1.7 s | 3.4 s | 3.9 s | 8.3 s |

The target is 10 s. The survivors' directories grew from under 400 MiB to about 800 in two minutes and then stayed there, since the log is
kept for 150 s for a replica that is away. A rolled-back disk was not tried here.
