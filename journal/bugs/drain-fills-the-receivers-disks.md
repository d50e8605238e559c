# drain-fills-the-receivers-disks

**Found by** the tester of limits (a model), on separate machines. Rank 2.

**How it showed.** A drain sent 1.6 GB to a zone whose replicas had 1.2 GiB free. A majority exited within 10 ms, and again at every start. `takeover undo` did the same, since the zone had kept the old states as copies.

**Cause.** A zone's room was only heap. Free disk reached nothing but `status`.

**Fix.** [A zone judges its room by a majority's disks too](../room.md), for arrivals, states sent ahead, creates, takeovers and checkpoints. It tells its peers, so a drain and its dry run name the jobs that do not fit.

**Tests.** `SmallDisksTest`, `FullZoneTest` and `CapacitiesTest`.

**Cost.** A zone takes no new job with under 768 MiB free. Each replica reads its free disk every 50 ms.

**Tried and failed.** See [the wrong guesses](../room.md#wrong-guesses).
