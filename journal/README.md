# The journal

Each note records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. A note describes the code of its day, and [the manual](../docs/README.md) describes today's.
[status.md](status.md) says what stands now, and [status-of-0.5.0.md](status-of-0.5.0.md) what stood at the last release. A **superseded** note still has its measurements, but a later one has changed some or all of its design.

## The protocol

| Note | Subject |
| --- | --- |
| [protocol](protocol.md) | How a handoff fits in one round trip, and what a leader may forget |
| [signing-scheme](signing-scheme.md) | Why a zone signs a whole tree, and not each record |
| [whole-chain](whole-chain.md) | How a receiver trusts a chain without reading it |
| [growth](growth.md) | Why long chains and long histories slow nothing |
| [decide-then-apply](decide-then-apply.md) | Why the log holds decisions, and not requests |
| [early-start](early-start.md) | Starting a job before the sink has its Admit |
| [replay-proof](replay-proof.md) | How a replay, or a state that a worker hands back, is proved |
| [calendar](calendar.md) | Why the sink keeps each job's due time |
| [lost-count](lost-count.md) | What a shard does when it loses count of the time |
| [repeats](repeats.md) | What a repeated call hears. **Superseded** in part by [final-answers](final-answers.md) |
| [final-answers](final-answers.md) | Why a call's answer never changes |
| [calls-expire](calls-expire.md) | Why no change begins after its caller's timeout |
| [bounded-rules](bounded-rules.md) | Limits on what a policy's rule may cost |
| [signed-sites](signed-sites.md) | Why a site's description is signed, and every change can be run again |
| [retiring-keys](retiring-keys.md) | When the sink stops taking a zone's old keys |
| [formats](formats.md) | One way to change a stored format, and to go back |
| [every-zone-finalized](every-zone-finalized.md) | Why some features wait until every zone is finalized |
| [live-jobs](live-jobs.md) | Instructions, time and queries for jobs |
| [delivery](delivery.md) | How a payment reaches the bank once, and its answer the job |
| [failed-requests](failed-requests.md) | Who bears the cost when a request to the bank fails |
| [job-history](job-history.md) | Showing what a job was told, and skipping an instruction |
| [versions](versions.md) | Changing a running job's code |

## Drains

| Note | Subject |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | The million-job drain at full size, and what limits it |
| [whole-estate](whole-estate.md) | 40 zones and 4 million jobs on 41 machines, rising rates, and a dead worker |
| [small-receivers](small-receivers.md) | A million jobs drained to disks that are too small, and taken over |
| [runs](runs.md) | Moves as runs, with one window for each destination |
| [pacing](pacing.md) | When a drain stops a job |
| [filling-the-link](filling-the-link.md) | How a drain fills an uplink without a queue. **Superseded** in part by [one-clock](one-clock.md) |
| [slow-receivers](slow-receivers.md) | Where a drain's tail is, and a throttle for slow receivers that lost |
| [one-clock](one-clock.md) | One pace for a process's whole uplink, in place of one for each route |
| [evacuation](evacuation.md) | What held the first evacuations back |
| [send-ahead](send-ahead.md) | Sending a state as ciphertext before its job stops |
| [tcp-carrier](tcp-carrier.md) | Why those states go over TCP, and what happens where it is slow |
| [unstored-seals](unstored-seals.md) | Why a drain's Seal logs only a hash |
| [state-store](state-store.md) | Writing each state once |
| [big-states](big-states.md) | Why big states delayed small moves |
| [slow-disk](slow-disk.md) | Why the disk slowed in an evacuation |
| [purge-slots](purge-slots.md) | Why each replica purges at its own time |
| [canaries](canaries.md) | How a drain finds a broken worker. It replaced rehearsals |
| [undoing-a-drain](undoing-a-drain.md) | Sending jobs home, and stopping an empty zone |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Drains before and after the fixes of 0.6.0 |
| [drain](drain.md) | The cold drain of small jobs |
| [job-table](job-table.md) | What a moved job costs the replicas |
| [off-the-loop](off-the-loop.md) | Taking a zone's storage off its loop |
| [rows-as-bytes](rows-as-bytes.md) | Rows as bytes, in place of objects |
| [columns](columns.md) | What keeping jobs in columns would gain |
| [cost-of-a-job](cost-of-a-job.md) | The profile of a small job in a drain |

## Links

| Note | Subject |
| --- | --- |
| [transport](transport.md) | The libraries for gRPC and HTTPS |
| [carrier](carrier.md) | Why messages between sites go over UDP. **Superseded** in part by [parity](parity.md) |
| [parity](parity.md) | Parity against lost packets, and against bursts of them |
| [overflows](overflows.md) | Full queues, drains that share a link, and blocked UDP |
| [connections](connections.md) | One connection for each pair of processes |
| [tuning](tuning.md) | The thresholds of flow control, links and replicas |

## Replicas

| Note | Subject |
| --- | --- |
| [raft-library](raft-library.md) | Why MicroRaft, with our own log and links |
| [log-store](log-store.md) | Where the Raft log lives |
| [write-behind-rows](write-behind-rows.md) | Writing rows behind the log |
| [restart-gate](restart-gate.md) | Why a restarted replica asks the others before it votes |
| [suspension](suspension.md) | How a site goes on with a dead machine and a restart |
| [catching-up](catching-up.md) | Catching a replica up by difference |
| [failover](failover.md) | How long a leader's death pauses moves |

## The sink

| Note | Subject |
| --- | --- |
| [sink](sink.md) | What limits one shard's speed |
| [shards](shards.md) | Dividing the sink |
| [fair-sink](fair-sink.md) | Keeping one zone's burst from delaying the others |
| [postgres-ledger](postgres-ledger.md) | Why PostgreSQL is a copy, and not the ledger |
| [archive](archive.md) | Archiving old payments |
| [replies-wait-for-the-log](replies-wait-for-the-log.md) | Why a reply waits for the off-site log, unless its call is on one list |
| [old-records](old-records.md) | Fetching the records of which the sink has only hashes |

## Lost and restored sites

| Note | Subject |
| --- | --- |
| [standby-copies](standby-copies.md) | Keeping a copy of each job in a second zone |
| [takeovers](takeovers.md) | Taking over a destroyed zone's jobs |
| [lost-zone](lost-zone.md) | Writing off a zone. **Superseded** in part by [deciding-a-write-off](deciding-a-write-off.md) |
| [deciding-a-write-off](deciding-a-write-off.md) | Making a write-off's list exact |
| [restored-zones](restored-zones.md) | How a zone notices that it was restored. **Superseded** in part by [silent-zones](silent-zones.md) |
| [silent-zones](silent-zones.md) | Why a restored zone signs nothing |
| [revoked-keys](revoked-keys.md) | Why a record that the sink has taken outlasts a revocation |
| [recovering-a-zone](recovering-a-zone.md) | Getting a restored zone's jobs to pay again |
| [recovery-claims](recovery-claims.md) | Why a zone signs its claim to be recovering |
| [marks](marks.md) | How a restored sink is noticed. **Superseded** in part by [cold-start-gate](cold-start-gate.md) |
| [cold-start-gate](cold-start-gate.md) | One gate after the sink's cold start |
| [off-site-log](off-site-log.md) | Shipping the sink's decisions to another site |
| [what-a-log-proves](what-a-log-proves.md) | What that log proves, and why it is the default |
| [recovering-the-sink](recovering-the-sink.md) | Rebuilding a destroyed sink |
| [restores-in-a-recovery](restores-in-a-recovery.md) | Zones that are restored while the sink recovers |
| [states-wait-for-the-log](states-wait-for-the-log.md) | Why no state is stored past a step that the off-site log lacks |
| [a-final-no](a-final-no.md) | When a job of a lost zone is given up |
| [lent-states](lent-states.md) | Why a sender keeps a state for its receiver's standby |

## Workers

| Note | Subject |
| --- | --- |
| [worker](worker.md) | How a worker holds and steps its jobs |
| [groups-of-jobs](groups-of-jobs.md) | Restarting a dead worker's jobs in groups |
| [ranking-workers](ranking-workers.md) | Which worker gets a job |
| [steps-that-hang](steps-that-hang.md) | Steps that never return. Nothing is decided |
| [fingerprints](fingerprints.md) | How a worker runs only the bytes that were accepted |

## CPU, memory and overload

| Note | Subject |
| --- | --- |
| [speed](speed.md) | Where the first version's time went |
| [cpu](cpu.md) | The CPU of a move, and of a cold JVM |
| [event-loop](event-loop.md) | One loop for a replica's work |
| [spare-time](spare-time.md) | Keeping a takeover from stalling moves, and making it quicker |
| [move-cost](move-cost.md) | Attempts to halve the cost of a move |
| [full-size](full-size.md) | Forty zones on one machine, from cold |
| [overload](overload.md) | Refusing a flood quickly. **Superseded** in part by [runs](runs.md) |
| [short-of-cpu](short-of-cpu.md) | The loop that made a busy machine collapse |
| [starved-leaders](starved-leaders.md) | What a leader does while it is starved, and cheaper restarts |
| [patient-links](patient-links.md) | What a starved replica sent on its links, and why it now waits longer |
| [sealing-less](sealing-less.md) | Why a starved zone gathers its moves while others are stalled |
| [two-cores](two-cores.md) | Restarting on two cores |
| [putting-off-optimizing](putting-off-optimizing.md) | Making the JVM's compiler wait. It is not in the product |
| [collectors](collectors.md) | The garbage collector and its flags |
| [start-up](start-up.md) | Starting a process quickly |
| [fairness](fairness.md) | Reads that do not delay moves |
| [room](room.md) | How a site refuses work before its disks fill |

## Operators and auditors

| Note | Subject |
| --- | --- |
| [health](health.md) | One verdict on health for `status`, the console and the alerts |
| [leading-the-way](leading-the-way.md) | How `status` leads an operator through a lost site |
| [senders](senders.md) | A role that may only send, and protection through maintenance |
| [spreading-descriptions](spreading-descriptions.md) | How signed descriptions reach workers and clients |
| [console](console.md) | Where the console runs, and what it shows |
| [import](import.md) | Importing millions of jobs |
| [stated-counts](stated-counts.md) | Why a file's owner states its count |
| [audit](audit.md) | Auditing a federation that keeps moving |
| [an-auditors-no](an-auditors-no.md) | What it takes to answer "never" |
| [image-and-chart](image-and-chart.md) | The container image and the Helm chart |
| [the-manual](the-manual.md) | How the manual is written |
| [what-a-refusal-means](what-a-refusal-means.md) | Why a refusal means that nothing changed |

## Tests

| Note | Subject |
| --- | --- |
| [models](models.md) | Models of the handoff and of restarts |
| [simulator](simulator.md) | The deterministic simulator |
| [joined-simulation](joined-simulation.md) | Simulating Raft and the sink's gate together |
| [invariants](invariants.md) | Invariants that the simulator checks after each turn |
| [drill](drill.md) | Judging a run of real processes from evidence |
| [fault-proxies](fault-proxies.md) | Delaying, losing and cutting traffic on one machine |
| [outside-check](outside-check.md) | A check that shares no code with the product |
| [known-failures](known-failures.md) | Other systems' failures, as tests |
| [assumptions](assumptions.md) | What the code assumes of its libraries |
| [assumptions-rocksdb](assumptions-rocksdb.md) | What it assumes of RocksDB |
| [fast-tests](fast-tests.md) | Running every test in minutes |
| [changed-tests](changed-tests.md) | A second reading of the tests that changed after 0.3.0 |
| [names](names.md) | One package for each subject, and one name for each class |

## Measurements and releases

| Note | Subject |
| --- | --- |
| [measuring-evacuations](measuring-evacuations.md) | How an evacuation is measured |
| [separate-machines](separate-machines.md) | The first runs on separate machines |
| [a-million-jobs](a-million-jobs.md) | The first million-job zone on separate machines. **Superseded** in part by [where-the-time-goes](where-the-time-goes.md) |
| [interfaces](interfaces.md) | What each interface costs |
| [figures-of-0.3](figures-of-0.3.md) | The figures of 0.3.0 and 0.3.1. **Superseded** in part by [release-figures](release-figures.md) |
| [release-figures](release-figures.md) | The raw runs for 0.5.0, and the figures of the builds before it |
| [earlier-changes](earlier-changes.md) | Every change of each release |
| [fine-points](fine-points.md) | The reasons and rare cases that the operators' pages leave out |

## Folders

| Folder | Has |
| --- | --- |
| [bugs](bugs) | An account of each bug: how it showed, its cause and its fix |
| [promises/release-0.5.0.md](promises/release-0.5.0.md) | Each promise, whether the records of real processes under faults kept it, and what they cannot decide |
| [The scripts of old bugs](scripts-of-old-bugs.md) | Which of the testers' scripts fail on 0.5.0, and why |
| [promises](promises), [testers](testers) | What testers tried, found and had no time for. They are models |
| [changed-tests](changed-tests) | Each test that was changed, why, and a second reader's verdict |
| [join](join) | How two lines of work were merged into 0.5.0 |
| [patches](patches) | The code of designs that lost |
| [time-tables](time-tables) | All the figures of each run at full size |
