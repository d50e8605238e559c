# The Raft library

**Problem.** At full size 123 replicas share 32 cores, and each log takes about 40 entries a second, so the
fixed cost of an entry rules. The library must also repair a follower whose disk went backwards (R11), refuse
stale reads, and keep neither its log nor its snapshots on the heap.

**Decision.** MicroRaft 0.9, with our own log, links and snapshots.

## The first survey

Three JVMs on loopback with fsync, each library with its own store and transport. MicroRaft's had no TLS.

| | JRaft 1.4.1 | Ratis 3.3.0 | MicroRaft 0.9 |
| --- | --- | --- | --- |
| Commit, one outstanding, p50 | 1.4 ms | 2.4 ms | 0.8 ms |
| Cores for 120 JVMs at 20 entries/s a zone | 11 | 12 | 4 |
| A wiped follower catches up | In 1 s | Stuck | Stuck |
| Stale reads from a cut-off leader | 0 of 16 | 14 of 16 | Not tested |
| 2 GiB snapshot | 27 s | Out of heap | Held on the heap |

That chose JRaft, and ruled out Ratis.

## Three built behind one interface

All three used the same segment log, gRPC streams and rows.

| Version | Commit | Lines for Raft and R11 |
| --- | --- | --- |
| JRaft | `e5ddf1d`; built in `b309da7`, "Replicate a state machine on JRaft, behind the restart gate" | 1,200 |
| A Raft of our own, pipelined, syncing on another thread | `dc6fea4`; built in `976e104`, "Replace JRaft with a pure Raft core" | 1,400 |
| MicroRaft | `126d8b7`, "Run Raft on MicroRaft", and later | 2,000 |

The three ran at the same time, with the loads in [its benchmark](interfaces.md#replication), on 32 cores with a
load average of 70 to 115. So compare across a row, and expect better on a quiet machine. The older two were given
the present `BenchmarkReplica`. An earlier run of the same kind agreed on CPU within 10%.

| | JRaft | Our own | MicroRaft |
| --- | --- | --- | --- |
| Cores for one group at 40 entries/s | 0.303 | 0.196 | 0.204 |
| Cores for one idle group | 0.056 | 0.035 | 0.034 |
| Threads in a process | 34 | 23 | 22 |
| Commit at 40 entries/s, p50 | 4.0 ms | 2.6 ms | 2.8 ms |
| Commit of 1 KiB, one in flight, p50 | 2.4 ms | 1.1 ms | 1.5 ms |
| Entries/s of 256 KiB, three in flight | 154 | 300 | 180 |
| Commit of 4 MiB, p50 | 84 ms | 55 ms | 54 ms |

At a zone's usual rate MicroRaft costs what our own did, and a third less than JRaft. In bulk it reaches 60% of our
own, probably because it does not pipeline. If a profile of a drain ever shows the log as the limit, look there first.

**JRaft** cost the most, and its source showed more to fence in. It refuses a proposal when busy or handing over
and then leads on, while our callers count on none being skipped. It cannot withdraw an acknowledgement. Its reads
count only the new voters during a change of members. It owns its threads and clock, so R11 could not be tested from
a seed. Its generated protobuf code prints a vulnerability warning.

**Our own** was the fastest, and passed 300 seeds at its first run. It was still the wrong thing to ship: nobody
else would ever test its elections or its commit rule. A longer run then found a loss of progress at seed 12,152.

**MicroRaft** takes its executor, clock, transport and store from its host. So it runs from a seed, and the
survey's objections went away: rows travel apart from it, and entries give up their bytes once stored. The price
is one request at a time to each follower, a sync on the Raft thread, and reliance on classes outside its API.

## What its source showed, and what we do

| MicroRaft 0.9 | Remedy | Where |
| --- | --- | --- |
| Never lowers a follower's match index | Reset it when the follower starts anew | `Feed` |
| Steps back one entry for each refusal | The follower names its nearest entry | `Feed` |
| Batches by count | Batches are cut at 1 MiB, and filled from disk | `Feed` |
| May refuse a proposal and lead on | The leader steps down | `Leadership` |
| Logs and ignores most exceptions from its host | The first is kept; nothing more is sent or stored | `Engine` |
| Acknowledges matching entries without syncing them | Sync before every acknowledgement | `Engine` |
| Acknowledges anything below its commit index | Check that the leader has what was committed | `Engine` |
| With an even number of voters, commits on half of them. An interrupted change of members then lost a commit; our first reading had passed this as safe, and so had the simulation. | A silent seat makes the count odd (`f6efa59`) | `Entries` |
| Timeouts are whole seconds | Its clock runs ten times fast, on ticks | `Timers` |
| Repeats an election without a trial, counts old trials' answers, and learns no term from one | Each is corrected from outside | `Elections` |
| A follower quits on replaying its own removal | It is given only the lists | `Entries` |

## Elections on a starved machine

With a fixed timeout of 400 ms, the first run at full size had 1,638 elections. A starved leader was deposed, and
its successor added load by dialling every zone. A long fixed timeout would make every real cut or pause slow. So
the timeout follows the heartbeat delays that are seen (`Patience`). A dead process does not wait for it, since its
connections close: `kill -9` to a new leader took 115 ms in a drill.

Cold starts also deposed three first leaders in four. The guess was the repeated election without a trial, and
fixing that changed nothing. The likely cause was a voter standing against its own candidate, who was still syncing
its vote. With that fixed, eight groups in eight kept their first leader.

## Where the CPU goes

Nearly all of it is waking threads: on a virtual machine a wake-up with cold caches cost 100 to 300 µs, and an entry
needs about a dozen in each process. Bytes hardly matter. So followers do not answer notices of commits, and a
heartbeat right behind an append is skipped.

Holding a notice back to travel with the leader's request for signatures looked like a third fewer messages
(`15f0866`, "Send notices of commits with the leader's next message"). Side by side at 40 entries a second it
used 0.202 cores against 0.211, skipped heartbeats included, and signatures came 0.15 ms later. It was taken out.

## Tests that had gone slack

Removing a sync failed no test. The simulated disk was checked only at a follower's acknowledgement, which two syncs
cover, so either could go. And a killed process loses nothing that the kernel holds, so no test on a real disk could
tell. The simulated world now also checks every commit against the leader's disk, and every vote. `DiskTest` sees the
real writes and syncs through the JDK's flight recorder, which needed no seam in the code. Each was then removed:

| Removed | What fails |
| --- | --- |
| The library's flush, everywhere | Every script in `RaftTest` |
| The same, on a leader only | `aCommitOnTheLeaderAndOneFollowerSurvivesAPowerCutOnBoth`, and 23 more cases |
| Our sync before an acknowledgement | `aDeposedLeaderSyncsItsOwnEntryBeforeAcknowledgingIt` |
| Storing whom it voted for | Every script in `RaftTest` |
| `force` after an append | `DiskTest.entriesAreWrittenAndThenSyncedAndOnlyThenGetTheirReceipt` |
| `force` after a truncation, or at a start | Two tests in `DiskTest` |
| The state file's sync; its directory's | `DiskTest.aVoteIsSyncedAndThenItsRename`, each time |
| The directory's sync for a new segment; for a deleted one | Two tests in `DiskTest`; one |

The move to MicroRaft had also dropped the script for a stalled disk, since a sync now blocks the Raft thread and the
world had no way to say so. It now runs the other replicas from inside the leader's sync.

## Telling a removed replica

A leader stops sending to a member at the entry that removes it, so the member never sees that entry. A farewell
message would miss the usual case, a replica that is down at the time. Answering its trials would miss one that may
not campaign. So a replica with no leader asks the others each second, with the survey's question. It stops if one has
committed a later membership without it. A newcomer's configuration lists it before the group does, so only a replica
that has seen itself in a committed membership asks.
