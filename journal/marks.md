# Marks: noticing a restored sink

**Problem.** Every replica of a shard was put back to a backup. In 0.2.0 it served again, paid old steps a second time, and `audit`
passed, since it lets a zone be any distance ahead of the sink. Nothing inside a restored site can know. Only those who heard its later answers can.

**Decision.** A shard chains a hash over its log entries. Replies carry the newest position and hash, with an HMAC. Zones, workers and
the database keep the newest and show it. A shard that finds its own tag on a point that it lacks logs a halt.

## Choices

These were settled by reasoning and by the model of R14. Only the chosen ones were built.

| Question | Chosen | Turned down |
| --- | --- | --- |
| When is a mark shown? | With every request, about 45 bytes and one row read | First on each connection, as the model has it. That needs state for each stream, a round through the log before it is served, and a carrier that has connections. Every request is a stronger rule with less code. |
| Who judges it? | A mark that is in the applied history passes at once, since what is applied is committed. Only a missing one goes through the log | The log for both: an entry for each request. The leader alone: a deposed one would halt a sound shard. |
| What is hashed? | Each entry's bytes as the log holds them | Decisions as they are stored, which means encoding each again, in a way that two releases must agree on. Payments alone miss a lost Seal. |
| How is an old position checked? | 16 bytes of hash for each entry, in pages | One row for each term, with a random id, as in PostgreSQL's timelines. It is smaller, but passes a virtual machine whose memory was restored too, once it has caught up. |
| Where does the chain start? | At the entry that brings the key | At the upgrade: replicas have applied different amounts by then, and would disagree. |
| When does a zone log it? | Beside the confirmation or the Create that the reply causes anyway, and at once when a probe brings it | At every reply: an entry for each. Once a second, which [lost marks](bugs/zone-loses-a-mark-with-its-leader.md) |

## Traps

- **A relayed mark is hearsay.** A peer could hand a zone a made-up mark with a high position, for which the sink would refuse that zone for ever.
  Zones take marks only from the shard itself. The relay keeps the real one.
- **A restored shard must give no marks once it knows.** Its position goes on rising with each election. If its refusals carried marks, they would overtake and
  replace the evidence, and would later halt the true data when that was put back.
- **A backup from before the key** makes every real mark look forged. Halting on those would let any caller halt any sink. So such a caller is refused, and named by `status` and `audit`.
  That contains it: no new worker can pay until its zone has had a record confirmed.
- **The audit cannot compare epochs.** A zone commits before the sink hears, so being ahead is normal. It shows each zone's logged mark to the shard instead,
  which also works while that zone is cut off from the sink.

## Narrowing the window

This is how 0.3.0 did it. [One gate](cold-start-gate.md) has since replaced it.

Nobody inside a restored shard can know, so the question is who may write before a witness gets through. A worker that paid a lost step shows its own mark. That left new workers, which raced their zone's probe.

| Option | Verdict |
| --- | --- |
| After a cold start, pay nothing until every zone has shown its mark | One dead zone would stop all payments. With a time limit, it delays every such start and protects only until the limit |
| Refuse a worker that has no mark | Workers of 0.2.0 have none, and a zone that is cut off from the sink could start no worker |
| **A zone gives its marks to its workers,** with its first orders after each inventory | Chosen. It waits for nothing |
| Workers give theirs to the zone too | It would cover a zone that was cut off from the sink for the whole lost time. But a mark from a worker is hearsay, and one confused worker would shut out the rest |

Two faults showed when the runbook's way back was made a test.

- **Marks named every entry, elections included.** A restored shard that had decided nothing could still give a new worker a mark that the true data lacked. That mark then halted the true data, for good.
  A mark now names the last entry that changed a job or wrote off a zone.
- **Putting back a majority's data was not enough.** The third replica has the highest term, so R11 makes its log the floor, and it spreads the halt over the true data. `RestoredSinkIT`, with that replica left as it was, never paid again. The runbook now empties it.

A worker whose mark the shard never gave was told to try again, which it took for a busy sink, so it kept its jobs. It now gets a plain refusal, reports the shard as unreachable, and loses them to another worker.

## Left out

No command lifts a halt. Zones do not send confirmed records again, so a shard that went on would leave those jobs behind for ever, and pay the others' steps twice.

`RestoredSinkTest` plays these stories, and `lab/planted/sink-ignores-marks.patch` shows that without the rule a step is paid again.
