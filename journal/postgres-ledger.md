# A ledger in PostgreSQL

**Problem.** Operators want payments as rows that their own programs can read, with the epoch check and
the rows in one transaction. The sink's rules must not be written a second time, and several sink
processes will share the database, some of them paused or cut off without knowing it.

**Decision.** The sink stays a Raft group. Its leader runs the unchanged `SinkLeader` and `SinkState` on a
thread of their own, with a transaction in the place of the log. Each transaction locks one row first and
counts itself in that row last. Its number then goes into the Raft log, and only after that do its replies
leave.

## Options

Only the last was built. The others were turned down on reasoning.

| Option | Why not |
| --- | --- |
| Raft decides, and payments are copied to PostgreSQL afterwards | The check and the rows are not one transaction. A reader of the table could see a payment arrive after "done". |
| The rules as stored procedures | A second copy of them, and certificates still have to be checked in Java. |
| Stateless sinks, all active, locking job rows | Parallel, but batches deadlock unless sorted, a paused process blocks its jobs until a timeout, and sequence numbers would commit out of order, so a reader that follows the table would skip payments. Nothing outside the database would remember it, so a restored backup would go unnoticed. |
| Stateless sinks, one elected by an advisory lock | Needs a second way to find leaders and report status, and has the same blindness to a restore. |
| **Raft elects and remembers; one row lock orders** | Chosen. It costs one connection's throughput, and one Raft commit of latency. |

## What can go wrong

Each was checked against the manual of PostgreSQL 15, and has a test in `PostgresFaultTest`.

**Two leaders.** Raft's word is not needed for safety. Under READ COMMITTED, `SELECT ... FOR UPDATE` waits
for the holder and returns the row as it left it, and each later statement takes a new snapshot. So
transactions run one at a time and each sees all before it; SERIALIZABLE would add only retries. The
rules cache rosters and counters, so a leader that finds a count other than its own drops everything and
reloads. One that finds a later term stays out.

**A leader paused while it holds the lock.** `idle_in_transaction_session_timeout` was the first idea. It
covers only a session that waits for its next query, and it makes every failover wait. A new leader ends
the connections of its own and earlier terms instead, found by `application_name`. A role may do that to
its own sessions. The term in the name keeps a woken leader from ending its successor's.

**A lost acknowledgement.** Nobody tries to find out whether the commit happened. The leader reconnects,
reloads and puts the unanswered calls again, and a step that was paid answers "repeated".

**Visible is not durable.** A commit that waits for a synchronous standby becomes visible if its backend is
ended or the primary restarts. The retry then only reads, says "repeated", and would acknowledge a payment
that a failover can lose. So every transaction writes the counter, reads included, and its commit waits
for the standby to hold all that came before.

**A cancelled commit succeeds.** Cancelling that same wait returns success with a warning. The first
version looked for SQLSTATE 57014 (query cancelled) on it. That was a wrong guess: the test, which cancels a
real wait, saw the leader carry on as if all were well. Now any warning at commit counts as an unknown
outcome.

**`synchronous_commit = off`** loses acknowledged commits in a crash, and `local` and `remote_write` can in a
failover. The session sets `on`, unless it finds `remote_apply`. `fsync` cannot be set by a session and can
change on a reload, so it is read with the lock in every transaction.

**A restored backup or an asynchronous failover** reopens old epochs and forgets steps, which would pay
twice. Writing the mark once a second would have been cheaper, but the last second is just what an
asynchronous standby loses. Marks compare by term first, as Raft's logs do: otherwise a deposed leader
could count a restored database up past the mark.

**Text.** `text` cannot hold NUL, so one such payment would have failed its transaction for ever and stopped
every job. Replacing the character would alter a payment. Both stores now refuse it, and the worker checks
first, so only that job fails. The same goes for fields that the sink does not know: dropped by SQL, they
would turn a repeat into a conflict. Job ids are `COLLATE "C"`, to list in the embedded store's order.

## Speed

A statement carries a whole batch as arrays, and the rows that a batch may need are read ahead, so a
transaction costs about ten round trips whatever its size.

100,000 jobs offered 25,000 payments a second to PostgreSQL 15 on the same overloaded 32-core VM. It took
18,500, in transactions of about 4,100 payments and 220 ms. The backend used 37 µs of CPU a payment, or 70% of its
one core, and the sink's thread about 6 µs. Even so saturated, 100 moves a second were all done, with a p99
of 537 ms: an advance passes the queue, but waits for the transaction under way and then its own. A payment
takes 310 bytes with its indexes.

So Halvard's 33,000 a second is beyond one connection. More would need a lock and a sequence for each range of job ids.
