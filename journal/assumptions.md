# What the code assumes of its libraries

**Problem.** Tests show that the code does what its author expected. They say little where the author
expected the wrong thing of a library. So the code was read again,
beside MicroRaft 0.9's source. RocksDB has [a page of its own](assumptions-rocksdb.md).
[A second reading](#grpc-netty-postgresql-and-the-log-formats) covers gRPC, Netty, PostgreSQL and the log formats.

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
| No rule overflows the stack while the log is applied | `RulesTest.theDeepestRuleThatFits…`, on eight shapes. |

## Limits that remain

- A stream reads 32 messages ahead of the loop, counted in messages and not bytes. A certified caller
  that sends the largest ones to a stalled leader can exhaust its heap. It exits, and loses nothing.
- A removed replica finds out only from a member that it knows of. If all of those have gone too, it waits.
- The log holds commands, not their results. A release that changes what a command writes must raise
  `Committed.FORMAT`, or replicas on two releases would compute different trees.

## A snapshot just after a restart

The outside check found a zone down for 137 s with every replica up: its leader threw on each append, stepped
down and was elected again, 611 times. MicroRaft keeps about a tenth of the entries before each snapshot, and
takes it that it has them. A node restored within that tenth does not, so the first snapshot moved the head of
its ring buffer back over empty slots, and a follower that needed one of them could never be fed.
`Engine.snapshotEntries` now picks an interval whose first multiple is far enough
from the restored index, and a script in `RaftTest` fails without it.

## Netty's QUIC codec

Read beside our code: Netty's source at 4.2.21, which we run, and quiche's at be47c501, which that contains.

| We assumed | The source says | Now |
| --- | --- | --- |
| Repeats of a dial's first packets cost the far end next to nothing | Each is cheap. But `QuicheQuicServerCodec` begins a handshake for any hello, however old, on the socket's thread | That [wasted a starved replica's work](bugs/K26.md). Hellos now wait apart |
| Repeating a packet changes nothing at the dialer | quiche times the round trip from the original, and waits three times that to repeat what is lost next | A dial [repeats its own packets](bugs/lost-handshake.md) |
| BBR's window never falls below its first | `bbr2.rs` makes the first its lower limit | Held, and guarded by `CarriersTest.everyMessageArrivesOnceThroughLoss` |
| A packet that does not decrypt is dropped | `drop_pkt_on_err` does so once a connection has had a good one. Before that a server ends it | Held: `damagedReplayedAndInventedPacketsChangeNothing` |
| Datagrams that find no room are lost, and no more | `doWrite` drops them after one retry, and quiche's full receive queue drops its oldest | Held |
| Holding back the end of a read delays only acknowledgements | It also defers `flushParent`, and the freeing of a closed connection | Held, since our flush strategy sends every packet, and `Wire` closes on the far end's word |
| A connection outlasts a cut of 100 s | `idle_timeout` is the greater of that and three probe timeouts | Held |
| The codec writes only packets | Closing writes an empty one, to learn when the rest have left | `Recipients` fails that write. The close still completes, since it ignores the result. Unchanged |
| quiche renews its keys | It never begins an update, and does not count packets against RFC 9001's limit, which for our sizes is 2^28 under one key | A connection is [closed before that](bugs/quic-keys-never-renew.md) |

## gRPC, Netty, PostgreSQL and the log formats

Read beside our code: grpc-java's source at 1.85.0-SNAPSHOT (we run 1.85.1), Netty's at 4.2.8 (we run a later
4.2), pgjdbc's at 42.7.14 (we run 42.7.15), the manual of PostgreSQL 15, section 2.1 of RFC 9162 in its last
draft, and C2SP's texts of July 2026. Since the versions differ a little, mismatches were run where they could be.

### Mismatches

| We assumed | The source says | What happened | Now | Test |
| --- | --- | --- | --- | --- |
| A slow database only costs time | Nothing of PostgreSQL's: a zone drops its calls after a second without a probe's answer, and probes waited for a transaction | With transactions of 2 s a move never ended, since every answer came to a call that was already dropped | The leader answers probes itself | `SlowLedgerIT`, which failed before, and went when [the database ceased to be the ledger](postgres-ledger.md) |
| `socketTimeout` bounds a statement | `PGStream` sets only `SO_TIMEOUT`, which covers reads | A large batch sent to a server that had stopped reading blocked, with no failover and no refusal | Each statement runs on a virtual thread, whose interrupt closes the socket. `Connection.abort` was passed over: it closes the TLS socket, which can wait for the writer | `PostgresFaultTest.aWriteToAServer…`, failed before |
| Only we could show the URL | `Driver.parseURL` logs a malformed one whole as a warning, `connect` logs any at debug level, and `ROLE:PASSWORD@HOST` is taken for a host | The password could reach the log | Two loggers are off, and that form is refused | `theDriverLogsNoPassword`, failed before |
| `array_agg` keeps a subquery's order | "Aggregate Functions": it "will usually work" | Nothing seen. Another order would make a repeated step a conflict | `ORDER BY` in each aggregate | `aPaymentReadsBackExactly`, passed before too |
| A stream ends by a cancel | `ServerCall.Listener`: a client may half-close, and the call lasts until the server closes it | A session that had sent its last request never ended | It ends once all is answered | `PlainGrpcIT`, failed before |
| | `ServerImpl.internalClose` ends a stream whose message does not parse, and `AbstractServerStream.complete` then reports `onComplete` | The handler stayed until the term ended | It is dropped | None: it shows only as memory |
| A refusal may be any length | It travels in a trailer, percent-encoded, and clients take 8 KiB (`DEFAULT_MAX_HEADER_LIST_SIZE`) | A bad rule of 4,000 characters got `INTERNAL: http2 exception` | Cut to 800 characters in unary calls | `PlainGrpcIT`, failed before |
| Any host name can be dialled | `GrpcUtil.authorityFromHostAndPort` takes only what `java.net.URI` does | `init` took `db_1`, which no dial would | Refused by `init` | `ParsersTest` |
| With its session cache off, Netty resumes nothing | `ReferenceCountedOpenSslContext` still issues TLS 1.3 tickets | `openssl s_client` resumed a session after its certificate was revoked. No call got through, since each is checked | Unchanged, and now guarded | `ResumedSessionTest` |
| A synced file that is renamed is durable | Only once its directory is synced, as the log's own files were | A power cut could undo a new key that a roster lists | `KeyFiles` syncs directories | None |

### What held

| Assumption | Source |
| --- | --- |
| 16 MiB bounds a message, also once it is unzipped | `MessageDeframer` checks the length, and counts the unzipped bytes |
| The window is fixed | `flowControlWindow` turns automatic tuning off |
| Nobody gets `too_many_pings` | Our clients send no pings. `KeepAliveEnforcer` allows others one a second, and `NettyServerHandler` clears their strikes with each reply |
| gRPC's backoff cannot delay a heal | It reaches two minutes (`ExponentialBackoffPolicy`), but every dial is a new channel |
| One thread sends on a call, and any may ask for more | `ServerCall` is not thread-safe, but for `request`. Streams send only on the loop, and Raft's under a lock |
| Answering a cancelled or expired call is harmless | `ServerCalls` throws only for a stream with no cancel handler. A deadline cancels the call and not its command, as the manual says |
| A handshake may be slow | Only up to 10 s (`SslHandler`), though a search would wait 20. It then dials again |
| `READ COMMITTED` is enough | "Transaction Isolation": `FOR UPDATE` waits, and returns the row as the other transaction left it. Each transaction first locks that one row |
| `ON CONFLICT DO UPDATE` meets each row once | `INSERT` fails otherwise. The rows come from a map by id |
| `synchronous_commit` is on | The setting at the commit counts, and a rollback undoes `SET`. Ours is set in the first transaction, and any failure ends the connection |
| A commit of unknown outcome is safe to repeat | "Synchronous Replication": it can be visible and on no standby. So even a repeat writes, and waits |
| A warning at commit reaches us | `PgConnection.TransactionCommandHandler` adds it to the connection |
| Roots and both kinds of proof are the RFC's | The test's `Rfc6962` matches MTH, PATH and SUBPROOF line for line, and the tree is compared with it. An index past the size, and a short or long proof, fail as in 2.1.3.2 and 2.1.4.2 |
| Key ids, notes and checkpoints are C2SP's | `signed-note` and `tlog-checkpoint`. 16 signatures fit our 16 KiB |

### Differences that stay

- `tlog-checkpoint` would have a key named after the origin, and now prefers ML-DSA. Ours are named after replicas,
  since several sign, and are Ed25519, which it allows. Its rule on unknown signatures is above.
- Nothing follows `tlog-tiles`. Its tiles are 256 wide and served over HTTP. Ours are 16 wide, and never leave the disk.
- Two PostgreSQL servers that both claim to be primary were told apart only by their counts of commits. That was wrong, and [the database no longer decides](postgres-ledger.md).
- gRPC closes an unparsable stream from the network thread, and its source marks that as not thread-safe.
