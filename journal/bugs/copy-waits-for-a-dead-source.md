# copy-waits-for-a-dead-source

**Found by** the tester of [the fix of K22](K22.md) (a model), which caused it. It was never released.

**How it showed.** The leader died while a replica was copying its rows. The other two elected a leader, but committed nothing for 30 s, while the copy kept dialling the dead one.

**Cause.** The wait was judged as a cost to the copy alone. With the source dead, the copying replica is half of the majority.

**Fix.** While another replica is in touch as leader, a source gets 2 s after its link breaks, and no second try after 30 s of silence.

**Test.** `CopyTest.aCopyDoesNotWaitForASourceThatHasDied`.

**What remains.** A source that freezes still holds a copy for 30 s, and once more if the next attempt picks it, as in 0.3.0.
