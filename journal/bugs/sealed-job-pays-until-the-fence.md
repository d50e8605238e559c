# sealed-job-pays-until-the-fence

**Found by** reading the records (a model).

**How it shows.** A worker that is cut off from its zone, but not from the sink, pays a sealed job's due steps until the sink has the Seal. Each is paid once, in its own epoch, and the receiver replays them.

**Why it cannot be fixed.** Until the Seal arrives, that worker and the sink see exactly what they would if the zone were only down. Running jobs must pay then. And the zone cannot wait for the worker, which looks the same as a dead one, or the move would not end.
The brief says only that a stalled job *may* run nowhere. The next epoch pays nothing before the fence, and nobody hears "done" before it.

**Sealing only after the fence** was turned down, by reading. The zone could first reassign a silent worker's job, and seal once the sink has that record. But a worker that did answer may have a payment in flight, so every move would have to wait for the sink before its Seal. On a long route that second round trip breaks promise 5. For silent workers alone, it would tie every move off a dead worker to a sink that answers.

**Test.** `WorkersTest.aSealedJobRunsNowhere…` is expected to fail. Its sealed job pays five steps in 5 s.
