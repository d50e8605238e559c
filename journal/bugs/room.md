# Room that is not known, and sizes that are stale

Seven bugs had two causes. A zone took room that it had not heard of for endless, and it knew a job only by its stored state, which may be a hundred steps old.

## Room is yes, no or not yet known

- A sender has no room at a zone until that zone has answered a ping in this term (`PeerRoom`).
- A receiver offers what its workers have said is free, less what its own jobs need (`Vacancies`): those that wait for a worker, and those of any worker that is leaving, detached, unheard in this term, or silent for a second.
- While there is such a worker its pong says `room_in_doubt`. A job that fits goes at once. One that does not waits unsealed, and an envelope that does not fit is told to come again. Nothing is refused on doubt, because a refusal is logged and repeated for ever.
- A kind counts as run while any zone says so, while a zone has yet to answer a new leader, and for a minute after the job's own zone drops a worker or elects a leader.

## A job's size is its present one

A worker reports a job's footprint when it changes by a sixteenth, and lists all in a complete inventory. The leader keeps those that differ from the stored size (`Footprints`), and every planner asks there.
The figure travels in the `Parcel` and the `Start`, so the room is kept for a job while it is replayed. A new leader seals no job until the job's worker has reported or been dropped.

The review proposed a report at a change of a half. That would let a zone be filled to 135% of its room; a sixteenth stays within the tenth that is kept from other zones.

## What failed

- The first draft doubted a worker only once it was detached or had been silent for a second. In the simulator a successor that joined within that second still gave 7 of its 20 places away. A new worker's room now counts only once every other worker has been heard since it came.
- Remembering a kind for a minute made a drain wait for a kind that had been taken out of use on purpose (`WorkerPoolTest.aDrainNamesAJobWhoseKindNoZoneRuns`). A drain now allows for a restart only while its zone has no worker at all.

## Cost

After an election, moves out wait for the job's worker to report: up to 5 s if it died with the leader. A zone's offer shrinks while a worker is in doubt. A state that has doubled is stored early, within the usual 2 MiB/s.
The protocol has new fields, and workers a new level, 3.

## What is left

A zone whose workers report no footprints knows only the stored sizes. Those that are reported [are logged](sizes-die-with-leader-and-worker.md).
Zones that send at the same moment can still be refused for want of room after sealing, as before.

## Tested on real processes

The tester of the fix (a model) made three runs of about 1,000 mixed jobs under drains, elections and killed workers, two of them short of room. Every job paid every step once, and no process ended.
It noted from reading that a size which equalled the stored one was forgotten, though a checkpoint of another size might be on its way. It is now kept (`FootprintsTest`). It also noted that a dropped worker's unobeyed Starts count against no budget while its stream stays open, which [is mended](dead-workers-jobs-exhaust-leader.md).

A run of our own had 528 jobs that grow, shrink, compute or pay 1,000 effects, and a zone with room for only some. After 10 drains, 11 elections and 9 restarts of workers, all 39,642 payments were right, and every job was paying.

After the last changes to step threads and to cancelling, another had 876 mixed jobs, 478 moves and 22 faults, five of them cancelled drains. All 20,523 payments were right, every job was paying or had finished, and no process ended.
Its checker first failed 808 jobs, since it expected a schedule to begin at the first payment, [which was a bug](schedule-starts-at-first-payment.md). It now demands that each begins at its Create.
