# Slow job in a failing drain

A job with a step of 4 s is drained towards a broken worker. It paid nothing for 45 s.

The tester of the core (a model) saw it once. `Drain` seals the job again before it has paid.

[Canaries](../canaries.md) replace rehearsals, so a broken worker no longer has a job returned each second. The test is `CanariesTest.aSlowJobPaysOnWhileADrainFails`.
