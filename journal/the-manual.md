# The manual

## The problem

A tester (a model) tried 0.3.1 as a new user. The tutorial was clear, and much of the rest was not. There were four causes.

- Sentences had been squeezed until they were true and of no use, such as "A repeat's 'no' does not show that the unanswered copy did nothing".
- Edge cases and mechanisms stood in the middle of procedures. Few procedures showed what a command prints.
- The product had about 80 words of its own, and the glossary had 26.
- The changelog had grown to 8,200 words, with a line for nearly every fix. Its upgrade steps were hard to find among them.

## The structure

The manual is ordered by what the reader wants to do, as CockroachDB's and TigerBeetle's are.

| Part | Its reader | The shape of a page |
| --- | --- | --- |
| Learn | Someone who is deciding whether to use Custody | One path, with diagrams |
| Write jobs | A programmer | Rules, and then limits |
| Operate | Someone with a task, perhaps at night | A numbered procedure for each task, with its output |
| Reference | Someone with an exact question | Tables |
| Internals | Someone who will change the code | The reason first, and then the mechanism |

Some pages needed a choice of their own.

- **The runbook** gives each problem's meaning and its threshold, as well as the cure. Someone who is paged has only the problem's name. Its procedures put the safe steps first, and say where the risk begins.
- **Auditing** has the regulator's questions as its headings. Each is answered by one command. The caveats come afterwards.
- **The API** begins with working examples. It used to begin with the rules for repeats, which users of the Java client never need.
- **The changelog** keeps every upgrade step that still applies, grouped by when you take it. It lists a feature once, with a link, and a fix only if a user could have met the bug. It has about 3,200 words. The dropped lines are in history, and many have an account in [bugs/](bugs).
- **The protocol** keeps its rule labels, since comments cite them. Comments cited S2 and S3, which it did not define, so it now has S1 to S4.

The fourteen pages that were rewritten last grew from about 22,000 words to 28,000. Plain sentences and expected output take more room, so do not set a budget of words again.

## The pages for job authors and contributors, in 0.5.0

- The tutorial reached the bank in its last two steps, after an upgrade and a pause. It now does so in step 4, and a live job hears a rejection in step 6. The rest is optional.
- `sink.md` had the proof of its clock rule amid the procedures. It keeps the table of what an operator sees, and the protocol has the rule and its limits.
- The thresholds of flow control, links and the event loop moved to [tuning](tuning.md), since they change with every measurement. One such number was already stale: R18 said 128 MiB, where the code takes a quarter of the heap limit.
- The aim was a quarter fewer words, and the result was a tenth, most of it moved to that note. Two fifths of these pages are specifications, which must stay whole, and further cuts elsewhere began to squeeze sentences again.

## How the pages were checked after 0.3.1

- The examples in `auditing.md`, `api.md` and `command.md`, the first in `drills.md`, and `ledger archive` and the Java line in `sink.md`, ran on a local cluster. The output that is shown comes from that run.
- The runbook's thresholds were compared with `server.health` and `deploy/alerts.yml`, and the roles with `Access`. The output of `vouch`, `excuse` and `clocks accept` was taken from the source, and not from a run under those faults.
- Limits and timings were compared with the named constants. Statements about mechanisms in the internals were reworded, and not derived again from the code.
- A script listed every number and every piece of code that an old page had and the new ones lack.

That found these mistakes:

| Where | Mistake |
| --- | --- |
| Runbook | It listed `moves_waiting` as a problem that pages. That is a warning |
| Runbook | It said that all jobs pay while the off-site log is away. Live jobs wait |
| Runbook | After a dispute, it never took the zone out of the other zones' `--leave` rules |
| Security | The roles lacked takeovers, excuses, clocks, instructions, queries and standbys |
| `status` and `move` | Three messages sent the reader to the runbook, for sections that are in `disasters.md` |
| Drills | The list of operations in an error message lacked `send` |

No test runs the examples in `auditing.md`, `api.md` or the runbook, so they can go stale.

## Words that were replaced

| Was | Is | Why |
| --- | --- | --- |
| mend | fix | The ordinary word |
| true disks, true data | original disks | Coined |
| a shard *doubts* its clocks | trusts, or does not | *In doubt* is said of a lost step |
| a replica *took over* | became the leader | A takeover is of a zone's jobs |
| a rule takes too many *steps* | operations | A step is a job's |
| a tree's *certificate* | checkpoint | A certificate is for TLS |
| an answer to the *reclaim* | to its abort request | The user ran `custody abort` |
| put *out of place*, in help | move out | It says what happens |
| a *standby* call or stream | an idle call at a follower | A standby is a zone |
| a replica's *copy* | a rebuild | A copy is a standby's |
| a zone starts *cold* | (described) | A cold start is the sink's |
| the *reserve*, *advert*, *residency*, *hop* | (described), or policy, or move | Coined |

The last four are replaced in the rewritten pages only.

## Words that stay

A word stays if it is in a released call, flag, metric, file format or signed record. Each of these is in the glossary: *vouch*, *stranded*, *unsettled*, *out of place*, *carrier*, *reclaim*, *roster*, *node* and *peer*.
The glossary also warns of the words that still have two meanings:

| Word | Usual meaning | Other meaning |
| --- | --- | --- |
| Certificate | For TLS | The API's message for a signed checkpoint |
| Checkpoint | A signed root of a zone's tree | A worker's offer of a state |
| Standby | A zone that keeps copies | The header `custody-standby` |
| Fence | To end an epoch at the sink | A drill's order of a takeover |
| Backup | The sink's own, in its off-site log | An old copy of any site's disks |
| Recovery | Of the sink | Of a restored zone |
| Pace | A drain's | A link's |

## Classes that were renamed

These names were the worst for someone who reads the code. Older pages of this journal use the old ones.

| Old name | New name |
| --- | --- |
| `raft.Heirs`, `raft.Fitness` | `LeaderTransferPolicy`, `ReplicaHealth` |
| `raft.Gate`, `sink.Gate` | `RestartCheck`, `ColdStartGate` |
| `server.Reign`, `server.Seat` | `LeaderTerm`, `SiteStateMachine` |
| `server.Leftovers`, `postgres.Errand` | `UnlistedReplica`, `DatabaseTask` |
| `peers.Testimony`, `peers.Pulse` | `ColdStartReply`, `Liveness` |
| `sink.Notebook`, `sink.Payers` | `ShardMetadata`, `WriteQueues` |
| `zone.Scribe`, `zone.Consignment` | `RecordWriter`, `PreparedSeals` |
| `leader.Reception`, `leader.Catalogue` | `PeerCallHandler`, `ZoneStatus` |
| `workers.Arrears`, `workers.Vacancies` | `OverdueJobs`, `FreeCapacity` |
| Twelve classes named `…Desk` | `…Handler` |

These are left, most because their code was still changing: `moves.Run` (better `MoveBatch`), `worker.Run` (`RunningJob`), `RollCall` (`RootComparison`), and the transport's `Standbys` (`FollowerCalls`), `Hearing`, `Detour` (`GrpcFallback`), `Gauge` and `Crowd` (`SharedUplink`).
