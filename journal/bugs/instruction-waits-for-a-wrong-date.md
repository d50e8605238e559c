# An instruction waits for a date that fast clocks gave it

**Found by** the simulator, before live jobs were released (seeds 31106 and 700002).

**How it showed.** The sink's clocks ran 16 minutes fast for 17 s. An instruction came meanwhile. Its job went on stepping, but consumed neither that instruction nor any later one for 16 minutes.

**Cause.** A step at a named instant gets only the instructions from before it. This one was dated after every instant that the job named.

**Fix.** No instruction is later than the present date, or than the step that consumes it. The sink's check of a write became simpler, since it now accepts a range of times.

**Turned down.** Moving stored times with the date, as due times move, could change an input between the worker's reading and its write. The job's replay would then differ.

**Test.** `LiveJobTest.anInstructionFromUnderFastClocksDoesNotWaitForItsDate`, which failed before.
