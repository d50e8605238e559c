# A job that was created under fast clocks paid early

**Found by** the tester of [the first fix for fast clocks](fast-clocks-pay-a-live-job-early.md) (a model).

**How it showed.** The sink's wall clocks were set 50 minutes forward. A live job was then created that sleeps until fixed instants, five minutes apart. Nine of its instalments were paid at once, and `status` passed.

**Cause.** A named instant is raised to the time that the step saw. All nine became the same instant, so the job counted as "still waiting for the same instant", and kept a due time that had passed.

**Fix** (format 8). That rule compares the instant that the job named, in `LiveStep.take`. It has no cost of its own.

**Test.** `LiveStepTest`. The simulator's live job names its instants from the time that it sees, so no seed could show this.
