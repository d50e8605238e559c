# The gate after a restart (R11)

**Problem.** Raft assumes that a disk never forgets. With each of three libraries, this lost acknowledged entries:
commit on A and B, kill both, wipe or roll back B, and start B and a lagging C. C wins. NATS had the same bug.

| Option | Why not, or why |
| --- | --- |
| Give an empty disk a new identity, as etcd and Kafka do | Needs an operator, and an old copy of a disk keeps its identity and its checksums |
| Wait for a leader's fresh entry, as Viewstamped Replication does | A site whose replicas all restart never elects again |
| **Distrust every start; take a floor from all the others, a fresh entry or an operator** | Handles both. After a majority has been down, the site waits for all its replicas, but for the [suspended](suspension.md). |

The rule itself was model-checked ([models.md](models.md)). The model leaves out snapshots, changes of members
and vouching, so the real code also runs in a seeded simulation.

## What building it changed

- **The library does not run until there is a floor.** The floor's term and spent vote are written to disk, and
  the node is built from that. No message needs to be filtered but votes.
- **Way 2 needs no request.** A waiting replica first polled every member for a fresh entry. Now it answers any
  append with "waiting". This also works for a newcomer that knows nobody who is still alive.
- **Start ids belong to streams.** A stream joins one start of each process, and replies return on it, so no
  message carries an id and none can be forgotten.
- **Whom to ask is itself on the old disk.** A survey takes its members from the longest log that it hears of,
  and begins again when they change. A committed membership is stored at once; otherwise a restart would wait for a
  replica that had been removed.
- **Vouching first meant "my disk is the floor".** Vouching for two wiped replicas then let them elect each other
  while the third had everything. Now the operator's word stands in only for the replicas that have not answered.
- **A wrong vouch must not pass in silence.** MicroRaft acknowledges anything below its commit index unread. A
  follower now checks that the leader has what it committed, and stops if not.

## What the simulation found

Both were losses of progress during a change of members, and neither lost data.

1. A leader appended its own removal and was cut off. It had the longest log and could not campaign, and the
   others' floors demanded that log. 30 of 1,500 seeds hit it. A leader that must go now hands over first.
2. A learner held an entry that every voter had lost, and a survey took its floor from it. A floor now comes
   only from voters.

The second showed in a test run and not in a loop over the same seed. Protobuf's hash codes differ between JVM
runs, and the library keeps followers in a hash map. Members now hash by number, and seeds replay.

## Learners

The second fix went too far: it stopped asking learners at all, and 0.2.0 could lose a commit to one wiped disk. A
promotes D, which is elected before B or C stores the promotion. A acknowledges D's entry, is wiped, and surveys only B
and C. D commits with C; A and B overwrite it. A model with changes of members found this, and the real code did the
same when scripted (`aDiskThatIsWipedDuringAPromotionLosesNoCommit`). A survey now waits for learners and takes their
terms, but still takes positions only from voters. If D really is a voter, its own log says so and is the longest.

The simulation had missed it partly because it hardly lost disks during changes: a wiped replica that was no member
never caught up, and so used up the minority for the rest of the run. It now loses only members' disks, and must
reach a loss while there is a learner.

## Who is a member

0.2.0 let any replica certificate of the site speak as any member and copy every row, removed or not.

| Option | Why not, or why |
| --- | --- |
| Heed only the members in one's own log | One that was away while a newcomer joined would never follow that newcomer |
| Refuse a list of removed numbers | Removals by 0.2.0 are on no list, nor is a learner that was given up |
| Admit numbers above the highest known | The removed replica may be the highest |
| **One's own log, a member's longer log, or the site's description** | Each is a present member's word or the root key's |

Copies of the rows go only to members in the server's own log, since the leader always knows its learners. The number is
checked against the certificate in both directions: a dialler that took any replica of the site would send its
entries to whoever sat at the address.

A data directory stores its site's root key, since another installation's log matches this one's by term and index.
Data of 0.2.0 has none, and is recognised once by the root keys in its rows or its first entries.

## Can the tests fail?

Each of these was taken out in turn.

| Rule taken out | Scripted test | Simulation, 300 seeds |
| --- | --- | --- |
| Waiting for a floor | Fails | Fails |
| Voting only for logs that reach it | Fails | Fails |
| Campaigning only once caught up | Fails | Fails, after 120 seeds |
| Taking the floor's term; spending the vote | Fails | Passes |
| The survey's second round | Fails | Passes |
| Committing the fresh entry first | Fails | Passes |
| Asking again | Passes | Fails, after 150 seeds |
| Forgetting a restarted follower's progress | Fails | Fails |

Random faults alone missed three rules, so each of those has a script.
