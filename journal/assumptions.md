# What the code assumes of its libraries

**Problem.** Tests show that the code does what its author expected. They say little where the author
expected the wrong thing of a library. So the code was read again,
beside MicroRaft 0.9's source. RocksDB's checkpoints were checked against its header and JNI source, and
notes and checkpoints against the C2SP texts. For the rest of RocksDB, and for gRPC, PostgreSQL and
RFC 6962, only the calling code was read.

## Mismatches

### MicroRaft commits on half of an even group

`RaftState.logReplicationQuorumSize` is 2 for four voters, for commits and for reads. An election
needs 3, so within one membership the two overlap. Across a change they need not:

1. C leads A, B, C and D. It appends "remove A", and is cut off.
2. A is elected by A, B and D, and commits on A and B.
3. C's log says that the voters are B, C and D. D votes for it, and it overwrites A's commits.

No site is configured with four, but replacing a replica, or growing to five, passes through four.
The seeded simulation changes members and had not met this. A script of those three steps failed at
once with "a committed entry never changes".

| Option | Verdict |
| --- | --- |
| Compute the commit index outside the library | The library's own index runs ahead. Once deposed, it acknowledges entries up to there unchecked. Reads would need a second fix. |
| Do not count the leader's own disk, so that two followers are needed | While a change is uncommitted it would need three, and replacing a dead replica would stall. |
| Patch the library | The class is final, so this means shipping a fork. |
| Show it one more voter, who never answers, whenever the number is even | **Chosen.** Three of five is three of four, for commits, reads and elections alike. Nothing stored or sent changes. |

Only the last was built. Tests: `RaftTest.anInterruptedChangeFromFourVotersLosesNoCommit` and
`twoOfFourVotersCommitNothingAndAnswerNoRead`. Both failed before.

### MicroRaft logs an `Error` and goes on

Its tasks catch `Throwable`. The adapter noted only a `RuntimeException`, so a sync that ran out of
direct memory half way would have left the replica running on a half-written segment. It now stops.
Test: `RaftTest.anErrorThatTheLibraryWouldOnlyLogStopsTheReplica`, which failed before.

### gRPC's limit was taken for the log's

Both are 16 MiB, but an entry holds more than one message. An urgent and a bulk command of 12 MiB
could share one, and a zone put no bound on a drain's plan or on a peer's answer. Too big an entry
stops the leader, and the retry would stop the next. Now nothing over 12 MiB is taken, and a large
command travels alone. Tests: `ProposalsTest.twoCommandsOfTheLargestSize…` and
`BigStateTest.neitherARequestNorAPeersAnswer…`.

### Smaller ones

- RocksDB asks for an absolute path for a checkpoint, and `--dir` may be relative. It now gets one.
- C2SP tells verifiers to ignore signatures by unknown keys, and to allow extension lines. Ours reject
  both, on purpose: every byte of an export is then checked. What zones write is valid C2SP, but a
  checkpoint that an outside witness has cosigned must be stripped before `verify` takes it.

## What held

| Assumption | Why it holds |
| --- | --- |
| A vote is durable before it is sent | `grantVote` calls `persistAndFlushTerm` first. |
| Only synced entries are acknowledged | Followers flush before they answer. The adapter syncs again, for entries left from leading. |
| The leader counts itself only once synced | `flushedLogIndex` starts optimistically, but only over earlier terms, which are never committed by counting. |
| A read is confirmed after it arrived | Each batch has a new round, a round's requests are never skipped as heartbeats, and replies of other terms are dropped. |
| A change waits for a commit in its term, and for the change before | `canReplicateNewOperation`. The adapter checks both as well. |
| A handover skips no proposal | The adapter stops taking them first, and steps down if the handover fails. |
| A torn tail is told from damage | By the synced length in later records. A damaged length in the last segment reads as a tear, which R11 treats as any old disk. |
| Files survive a power cut | Each create, rename and delete syncs its directory. Truncation deletes the newest segment first. |
| Rows without a write-ahead log never lose what the log dropped | Segments go only behind a finished flush. Each batch holds its last index. A checkpoint flushes first. |
| gRPC's backoff cannot delay a heal | Every dial is a new channel. |
| `READ COMMITTED` is enough | Each transaction first locks one row, so later statements see every earlier commit. |
| Checkpoints, notes, key ids and proofs follow C2SP and RFC 6962 | Read through; the Go verifier checks the same bytes with other code. |
| No rule overflows the stack while the log is applied | `RulesTest.theDeepestRuleThatFits…`, on eight shapes. |

## Limits that remain

- A stream reads 32 messages ahead of the loop, counted in messages and not bytes. A certified caller
  that sends the largest ones to a stalled leader can exhaust its heap. It exits, and loses nothing.
- A removed replica is not told. Left running, it asks for votes that it cannot get, and reports no leader.
- The log holds commands, not their results. A release that changes what a command writes must raise
  `Committed.FORMAT`, or replicas on two releases would compute different trees.

## A snapshot just after a restart

The outside check found a zone down for 137 s with every replica up: its leader threw on each append, stepped
down and was elected again, 611 times. MicroRaft keeps about a tenth of the entries before each snapshot, and
takes it that it has them. A node restored within that tenth does not, so the first snapshot moved the head of
its ring buffer back over empty slots, and a follower that needed one of them could never be fed.
`Engine.snapshotEntries` now picks an interval whose first multiple is far enough
from the restored index, and a script in `RaftTest` fails without it.
