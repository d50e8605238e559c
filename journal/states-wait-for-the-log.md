# States and the off-site log

A step that the sink confirmed and then lost has its amounts only if some worker can compute it again. So a zone must keep a state from before every unshipped step. That is S10.

## The options

| Option | Result |
| --- | --- |
| Confirm every step only once it is shipped | Tried in a review: no step stayed unknown, but every job stopped while the storage was away, and a drain moved 7 jobs of 21 |
| The sender keeps its older state until the step is shipped | Not tried. It breaks the five minutes for erasure, and that zone would have to replay a job that has left |
| The sink gives a receipt only for a shipped step | Not tried. A new step is never shipped yet, so a worker of 0.5.0 would never get one, and its replays would grow without end |
| The sink puts the step's position in the receipt | Not tried. Every worker would pass it on, but a zone of 0.5.0 compares receipts whole, and would drop every state |
| The worker keeps unshipped states back | Not tried. A worker of 0.5.0, or in another language, would break the rule |
| **The zone compares the state's mark with how far the log has got** | It needs nothing new from the sink. A worker that gives no position is judged by its newest mark, which is safe and only replays more |

## An operator's Retire

A Retire erases the state as it is logged, and the job may pay until the sink has it. Stopping the worker first is not enough, since a write may be in flight. Only a record fences the epoch.

| Option | Result |
| --- | --- |
| A pause first, of which only the leader's memory knows | [Tried, and taken out](bugs/retired-jobs-steps-in-doubt-stay-unknown.md) |
| The Retire comes at once, and the zone keeps the state | Not tried. Workers would have to run, and the sink to hear, an epoch that has ended. No standby could replay the job if its zone were lost. Format 7 erases the state, so it would keep the bug |
| The client pauses first | Not tried. Any other caller of `RetireJob` would lose amounts |
| **A pause first, with the wish in the zone's log** | It needs nothing new from workers. Format 7 lacks only the logged wish |

## Wrong guesses

- **Restarting the jobs of a worker that reports no recovery.** That gave every step its amounts. But such a worker is the only witness of its last steps, and the restart made it forget them, so they were paid as new ones. An existing test caught that. The sink now takes the worker's next write as evidence first, and then answers `STALE`.
- **Trusting a worker's newest mark after a recovery.** Its state may be from before the recovery, and past lost steps. So that counts only for a checkpoint, which follows its step at once.

## Cost

- A job that has paid in about the last second leaves with its stored state. The receiver replays up to 100 steps or so, and needs one more round trip to the sink before it pays. That second is the log's 200 ms, one write, and the 500 ms between a zone's probes.
- While the storage is away no state is stored, so replays grow with the outage, and `code drop` waits.
- A zone's leader holds up to 16 MiB of checkpoints, each for at most 10 s.
- An operator's retirement has one more record, and waits for the log twice.
- A zone of 0.5.0 does not keep the rule.
