# restored-zones-drain-says-moved (open)

**Found by** the tester of the fix of [K6](K6.md) (a model).

**How it shows.** A zone is restored to before a job left, and is drained. The drain exits 0 and lists the job as moved, though the sink refused that Seal. Nothing is paid wrongly.

**Cause.** A drain's count is made as the log is applied, and nothing takes it back when the sink refuses the Seal.

**Left to try.** Name the job as left behind. That changes what zones apply, so it needs a new format. There was no time to try it.

**Test.** `ContainmentTest.aRestoredZonesDrainDoesNotCountASecondBranchAsMoved`.
