# A job that keeps moving is never paid

**What happened.** With sites 240 ms apart, a job was moved as soon as each move was done. It paid nothing for 45 s, and `status` passed.

**Cause.** A Stop came while a step was in flight, so the Seal had the state from before that step. The next worker replayed it, and needed a round trip to hear that it was paid. The next Stop came sooner, and handed on the same state.

**Fix.** A request to move a job that arrived overdue waits for its worker to report a payment, for at most a second (`OverdueArrivals`).

**Test.** `MovingJobTest`.
