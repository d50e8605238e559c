# The joined simulation

## The problem

Two gates guard a restart. Raft's gate (R11) keeps a replica out until it has a floor. The sink's gate (R14) keeps a shard from serving after a cold start. The Raft tests replicated nothing, and the simulator replaced Raft by one log and one set of rows. So no test ran the two gates together, except a few on real processes.

## The design

`lab/joined` puts three real Rafts behind each of the simulator's sites.

- `TimedGroup` drives the Raft tests' `World` by the simulator's clock. `World` keeps all of its own checks. It gained one seam, `Application`.
- Each `Replica` has its own rows and state machine. A deposed leader keeps its state in memory and follows on, as in the server. The simulator always reloads the rows at that point.
- The simulator's site elects nobody. It follows the log, so `Books`, `Lineages`, `Answers`, `LedgerReader` and `Settling` check the run unchanged. While a shard runs on a backup, that follower stays on the true history.

| Option | Why not |
| --- | --- |
| Put the tests in `lab/simulator` | They need the Raft tests' jar, and `./custody` builds the simulator without compiling tests |
| Run the server's `Seat`, `SinkMachine` and `ZoneMachine` | They read the system's clocks, draw a static process id and own threads and streams. `Replica` and its two subclasses play their parts in about 400 lines |
| Scatter faults at random times, as the simulator does | The checks need to know whether a start is cold. So one outage ends before the next begins, and the races are inside each |

## How it tells warm from cold

It does not look inside the sink. It loses the messages that a cold start's check needs: all that one zone sends to the sink. After a warm outage the shard must list payments all the same (`WARM_START_SERVES`). After a cold start or a restore it must commit no call and give no mark (`CHECKS_BEFORE_SERVING`), through further elections too.

A restore puts two old disks back. The third replica is restored too, wiped, down, cut off or frozen. Afterwards the true disks come back, sometimes beside a halted replica that still runs. True data must never halt (`NO_FALSE_ALARM`), and every job must pay again (`SETTLES`). Rows are compared at every eleventh entry (`REPLICAS_AGREE`).

In two seeds of five, every site starts with the format of 0.3.1. A site's `Finalize` races the next outage, and no entry of the new format may come before it.

## What it found

[One bug with two causes](bugs/frozen-leader-serves-a-restored-majority.md): a frozen leader served a restored majority.

Three of our own checks were wrong at first.

- **"An election at a zone is never cold."** A restarted process can win an election before any leader has told it that the zone has compared. It then waits for one answer from the sink. Z2 says so, and the check now allows it.
- **"Every replica of a restored shard halts."** A replica that missed the halt shuns the other two. The check now asks for a majority.
- **"A restored shard commits no decision."** A deposed leader may append one that the next leader commits. Nobody is told of it before the check. So the check covers only what a leader applies in its own term.

A seed first differed between JVMs, because the simulator's `Set.of` has a different order in each.

## Numbers

The 40 fixed seeds and the replay test take 27 s of CPU with only the quick compiler, on one thread. With the optimizing compiler and several threads they took 95 s. Seeds 1 to 1,000 pass.

| Planted change | Seeds of 40 that fail |
| --- | --- |
| A term outlasts the restart of a majority (`term-outlasts-a-restore`) | 7 |
| A start is warm if the leader's own process is logged | 8 |
| A zone's leader calls no roll | 40 |
| A new process is logged without a barrier | 0. It takes about 1,000 seeds to fail 6 times |
| A lost mark is judged without a barrier | 0 |
| Raft does not shun a halted replica, or its gate takes a floor from one | 0 each |

The code had the first of these until now, and neither `SimulationTest` nor `RaftSimulationTest` caught it. The script that came with its fix does.

## What it leaves out

- The server's own wiring, `RaftReplica`, RocksDB and the links. Their parts are played, so a bug in them does not show.
- Restores of a zone, the off-site log, several shards, wrong clocks and faults of the links between sites. The simulator has those, on its ideal log.
- Changes of members, suspensions, and replicas that run 0.3.1.
