# rotation-gives-up-on-a-slow-token

**Found by** `TokenIT`, which failed once on two cores.

**How it showed.** `custody keys rotate-signing` exited with 1, and said that the token of replica 1 did not answer. The token was sound. The new roster kept that replica's old key.

**Cause.** A replica tries its keys whenever it is asked about them. It waits only a second for a token, so that `status` works while one hangs. A token's first use also loads its library and logs in, which can take longer. The command asked once, and took "not yet" for "no".

**Fix.** The replica's answer has `awaits_token` while the trial is under way. The command asks again until that ends, or until its own `--timeout`. It still goes on without a token that hangs.

**Test.** `KilledChangesTest.aRotationWaitsForASlowToken` failed before the fix. `aRotationGoesOnWithoutATokenThatHangs` covers the other case.

**Cost.** While a token hangs, each change of the roster takes one timeout longer.

**Turned down.** A longer wait in the replica would hold up `status` and the metrics, and would still be a guess.
