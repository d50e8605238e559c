# Standby copies

## The problem

A zone that is destroyed takes its jobs' states with it. A takeover needs each state in a second zone. That copy must obey residency rules, and must be erased without ever leaving a gap.
It has to work for a million jobs and 17 GB, and cost a zone that names no standby nothing.

## Where the design changed

The first design was checked by a model. It marked each copy with the holder's epoch, and erased a copy on a report for a higher epoch. Four things changed when it met the code. **The changed rules are checked by the simulator only, and no model has them.**

| First design | Now | Why |
| --- | --- | --- |
| Withdrawing a copy takes a Reassign | The eraser reads its copy's serial, asks the holder after a barrier, and erases only that serial | A new note would have restarted a million jobs, and added a record to each lineage |
| An acknowledgement counts for one epoch | It counts until the job leaves the zone | A dead worker's Reassigns would have made all its jobs unprotected. No other zone can report while the job stays |
| A standby takes a copy from any zone whose note names it | It first asks the sink whether the sender holds that epoch | Any zone can name any other as its standby, and could have replaced a third zone's copies. It costs one round trip to the sink for each call |
| A receiver replays its copy to the latest state before it admits | The sender seals the stored state that was copied, and the job replays after the Admit | A Seal of an older state already existed, for a worker that does not answer. The job is stopped for longer, by up to 100 steps of replay |

The first design had no restored standby. Copies leave no trace in a tree, so a standby that holds no job can be restored unnoticed. Comparing counts would be wrong under churn. A bare serial would be overtaken by other holders' copies. So each acknowledgement names a random number of the standby's leader, with a serial.

## Options that were weighed and not built

- **Pushing reports along the job's path** needs a stored duty in each former holder, and still needs a sweep for faults. Now there is one way to erase. Reminders only hurry it, and may be lost.
- **Sweeping by asking the sink** would be 33,000 reads a second for 40 zones of 25,000 copies every 30 s. The sweep asks each copy's sender first, and only unclaimed copies go to the sink.
- **Digests of buckets of copies** would make an idle sweep nearly free. Under traffic most buckets differ.
- **A queue of unprotected jobs** would take some 80 MB at a million. The leader keeps one bit for each job in each of four queues. A standby keeps nothing in memory for a copy.

## Measurements

All are single runs, on 20 cores of a machine that other work shared. [A million jobs](a-million-jobs.md) ran later, on separate machines.

`custody scenario uneven --seed 77 --zones 6 --jobs 30000 --per-minute 9000 --seconds 40`, with a warm-up of 10 s. In the second run each zone names the next two as standbys.

| | No standbys | Standbys | Floor; target |
| --- | --- | --- | --- |
| p99 handoff | 360.9 ms | 362.5 ms | 10 ms more; no more |
| CPU for a move | 30.3 ms | 36.5 ms, 21% more | 25% more; 10% more |
| Packets | 157,502 | 228,030 | |
| Bytes written for a byte of state | 73.7 | 82.4 | |

The target for CPU is missed. The run was not profiled. Longer batches than 500 ms would cut the calls, and delay protection.

During a third run of that scenario, a script created jobs of 17 KB over HTTP. With `wait_for_copy`, 577 creates took 914 ms at p50 and 1,414 ms at p99. Without it, 226 took 311 and 405 ms. The floor for a copy is 5 s. The time from an Admit to its copy was not measured.

`custody scenario sick-zone --seed 77 --jobs 30000` drains 515 MB through 150 Mbit/s with 3% loss. Both runs were before drains were paced by the link.

| | Ordinary drain | To four standbys |
| --- | --- | --- |
| Time | 56.0 s | 2.3 s |
| Sent by the zone | 806 MB | 14 MB |
| A 16 KiB job's stop over its floor, p50 and p99 | 234 and 1,677 ms | 1,417 and 2,516 ms |
| Unsettled at most | 1,276 | 16,101 |
| Lateness during the drain, p99 | 804 ms | 1,990 ms |

So the drain is 24 times as fast, and a typical job stops for six times as long. These jobs had only a step or two to replay. A job that is 100 steps past its copy was not timed.

## Wrong guesses

- A report waited for any copy in flight, which [starved it](bugs/refresh-starves-reports.md).
- The sweep [believed a written-off zone](bugs/written-off-zone-keeps-its-copies.md).
- The holder's two minutes were [read from a clock](bugs/clock-jump-releases-the-last-copy.md).
- A fetched copy is erased within a round if its holder answers. Three tests were first written as if it stayed.
- A merge dropped the line that stores an admitted state, and was not tested again before it was shared. Every ordinary move was broken for one commit.
