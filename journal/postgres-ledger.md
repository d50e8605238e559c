# PostgreSQL: from a ledger to a copy

**Problem.** Operators want payments as rows that their own programs can read, each exactly once.

**Decision.** The sink's log decides and numbers every payment. Its leader feeds the database, by a cursor that changes in the same transaction as the rows.

## The first design, and why it failed

Up to 0.2.0 the database was the ledger. The leader ran the sink's rules inside a transaction that locked one row and counted itself there, and logged
that count in Raft before it answered. A copy "afterwards" had been turned down, because a reader could see a payment arrive after "done". That was the wrong thing to protect.

- **It paid twice.** A commit that waits for a synchronous standby is already committed locally. So a primary without its standby gained a count at every
  10 s timeout, and after a failover and a fail-back its count passed for that of another history. Six steps were paid again, and `audit` passed. Equal counts are not equal histories.
- **The documented reader went wrong.** Ending a waiting backend makes its rows visible. After a failover their sequence numbers went to other steps: a reader got 8 steps twice and missed 8.
- **It was slow,** 18,500 payments a second with 37 µs of the backend's CPU each, since it also read and updated each job's row.
- **Every fault of the database stopped all payments.**

| Option | Verdict |
| --- | --- |
| Log a new generation before each reconnect, and give readers a view that stops at a confirmed sequence | Mends the first two, and keeps two ledgers, the speed and the outages. Not built |
| **Feed it from the log** | Chosen. A sequence means one payment for ever, so any row that is ever visible is right, and a lost commit is made again |

## What the feed has to get right

- **Two leaders.** Both write only committed payments, so the only harm is a double insert. The cursor moves by compare-and-set, first in the transaction.
- **A paused leader that holds that row.** `idle_in_transaction_session_timeout` covers only a session between statements, so a new connection also ends earlier ones, once the database's mark has shown that it is this sink's.
- **Standbys.** The session commits with `synchronous_commit = local`. Waiting would buy nothing, and with the standby down would let through one transaction each timeout.
- **A pooler** may give the session to another program, so each setting lasts one transaction. None was tried.
- **A database that is ahead** means that the sink was restored. Its [mark](marks.md) halts the sink, which leaves the rows as evidence.
- **A wrong password at start** used to stop the replica. Now it would stop payments for the sake of a copy, so it is only reported.
- **Text.** `text` cannot hold NUL, so one such payment would block the feed for ever. The sink refuses it.

`DatabaseFailoverIT` takes a real primary and two standbys through a held lock, a lost standby, a failover, a fail-back and an old backup, under traffic and with the manual's reader.

## Speed

A statement carries up to 1 MiB of payments as arrays, over one connection. `FeedBenchmark` times a backlog into PostgreSQL 15 with 512 MB of buffers. These are single runs on a
32-core VM whose load average was 40 to 50, so they are lower bounds.

| Jobs | Payments | A second |
| --- | --- | --- |
| 100,000 | 1,000,000 | 56,000 |
| 2,000,000 | 4,000,000 | 60,000 |

The target is 33,000. `COPY` was not tried. The index on (job, step) takes inserts all over, so expect less once it outgrows memory.

Under `SinkBenchmark`'s load `database`, with 500,000 jobs and everything on 8 cores, the feed kept up with 33,000 a second for 80 s. At three looks the database lacked 0, 0 and 412 payments.

## Taking over a 0.2.0 database

The leader checks the count as 0.2.0 did, and freezes the database with a format that 0.2.0 refuses, in a commit that waits for the standby. Then it logs the tables a page at a time.
Each page is checked before it is logged, so that a fault leaves nothing to undo: no gap in the sequence, each step after its job's last, each job's row equal to what its payments say, every
record's hash, and the totals. It cannot tell a database that had already been failed back to another history, which is whole in itself.
