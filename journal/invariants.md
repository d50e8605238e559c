# Checked invariants

## The problem

The simulator checked only promises, from outside. A count that drifts breaks none until a window is full or a queue is never served, so it showed as "a job does not pay", long after its cause, in one seed of thousands. The code had 13 checks, most of them for unreadable data.

## The design

`Leader.checkInvariants()` counts afresh what the leader's classes keep count of, and compares. The simulator calls it after each turn, in seeds and in scripts. A leader with n active jobs is checked in one turn of every 1 + n/32, so scripts with thousands of jobs stay quick.

| Option | Why not, or why |
| --- | --- |
| Check in servers too | A check visits every job, and a zone may have a million |
| Check as entries are applied | One failure would stop every replica, and again at each restart |
| A planted patch for each invariant | Each costs a compile and a JVM, and goes stale as the code changes |
| **Corrupt one field for each, in one test** | Chosen. `InvariantsTest` stops a move half way, sets a private field, and expects the sentence that names the fault. One patch, `settled-transfer-stays-counted`, shows that the simulator makes the call |

`Route` now keeps the set of runs that are being stopped, which only the check reads. A job can retire while its run stops, and its move could then not be found from the active jobs.

The cold-start gate's predicates now derive from one `GateState`, whose transitions are checked too. Its logic is the same.

## Cost

CPU for each of seeds 4000 to 4099, compilation included, on three cores of a busy machine. The runs alternated, and all had the same digest, so the checks change nothing that a seed plays.

| Checks | ms a seed |
| --- | --- |
| On | 895, 789, 915 |
| Off | 844, 843, 920 |

The difference is within the noise.

## What they found

No bug of the product so far. Three first drafts were wrong, each only after a zone's restore.

| I believed | The seed showed |
| --- | --- |
| A sealed job has a state | A recovery brings back a forgotten Seal with none, only to reclaim it. The invariant now says so |
| No record below `confirmed_below` is unconfirmed | A Return on a false branch takes its Seal to the sink again. The sink has judged that Seal, so the claim is still true. The invariant is gone |
| Unconfirmed records are in order of position, as the row's comment said | A zone's own move stays ahead of another branch's records, until the sink has judged it. The invariant is gone |

## Not checked

That every unconfirmed record is in some queue for the sink, which would be the best check of liveness. `Outbox` keeps the items that are in flight only inside its callbacks.
