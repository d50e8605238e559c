# A waiting sink confirms records without marks

**Found by** the testers of the operator's tools and of the core (models), the second as `restore-loses-unmarked-moves`. [An earlier fix](restored-sinks-mark-hides-a-workers.md) caused it.

**How it showed.** While a shard awaited its database, a move was done, a job retired and another created. The shard was then restored to before that, and did not halt. The moved job never paid again, and the new id could be created twice.

**Cause.** The shard gave no marks while it held payments back, but went on confirming. That fix had listed the missing marks as a cost, and missed that a zone never sends a confirmed record again.

**Fix.** A reply has a mark and may confirm, or it has neither. A zone that has answered gets both at once, whoever else is awaited. Until then its records are taken but the reply names none of them, its reservations are refused, and so are its workers' repeats.

A mark that the zone keeps apart was turned down: after a second restore, those would displace each other in the same way.

**Tests.** `RestoredSinkTest.whatItConfirmsWhileItAwaitsAnotherZoneHasAMark` and `itConfirmsNothingToAZoneThatItAwaits`, and `WitnessesTest.aRepeatIsNotConfirmedWithoutAMark`. All failed before.

**Cost.** After a cold start, a zone's creates and moves wait for its answer, about a second.
