# A refused resume has paid

**Found by** the tester of the tools (a model), with no fault.

**How it showed.** A paused job's last step was overdue. It was resumed, paid and ended, and the resume was refused with "has ended".

**Cause.** The zone answered "not done", since it no longer held the job. The client tried again, found the job retired, and threw that refusal.

**Fix.** [One place](../what-a-refusal-means.md) decides for every operation, and no refusal follows a change that may have been made.

**Test.** `RefusalsTest`.
