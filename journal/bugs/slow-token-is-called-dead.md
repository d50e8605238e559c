# slow-token-is-called-dead

**Found by** `TokenIT`, which failed in a whole run of 0.4.0. The tester of load (a model) then showed it with a token that takes 1.5 s to log in or to sign.

**How it showed.** `keys rotate-signing` exited with 1, said that sound tokens did not answer, and put in force a roster with some or all of the old keys. `status` said that no job could start, while the zone signed with the keys on its disks.

**Cause.** "Not yet" was reported as "no", three times over.

1. A replica tries its keys when it is asked about them, and waits one second. The result of a longer trial was thrown away.
2. If the newest key was late, the replica listed none at all. `status` counted the listed keys.
3. A rotation asked once, whatever its `--timeout`.

**Fix.** A key can sign, or cannot, or is in `keys_on_trial`. Each key is listed by its own trial. A result is kept for 5 s, so a caller who asks again gets it even from a token that is always slow.
A rotation asks until no replica awaits a token for its newest key, or until its timeout. `status` names a late token, but counts it as a signer. A zone that really gets no signatures is still reported, by how long its records have waited.

**Tests.** `KilledChangesTest.aRotationWaitsForASlowToken` and `HealthTest.slowTokensAreNamedAndNotCountedAsLost` failed with their parts of the fix taken out. `KeyCheckTest` has the first two causes. `TokenIT` is unchanged.

**Cost.** While a token hangs, a change of the roster takes one timeout longer. In a quiet zone whose tokens all hang, `status` warns of each, and fails only once a record has waited 5 s.

| Turned down | Why |
| --- | --- |
| A longer wait in the replica | It would hold up `status` and the metrics, and would still be a guess |
| Only asking again, as in d0b71365 | A trial that ends between two questions is lost, and `status` stays wrong |
| Keeping a result until the next one | A token that has hung for days would be listed as sound |

**Its tester.** No tester has tried it yet.
