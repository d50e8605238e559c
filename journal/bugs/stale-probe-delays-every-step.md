# A probe that was held up can make every schedule later

**Found by** one simulator seed in 28,000. That case is fixed, and a rarer one is open.

**How it showed.** A shard was recovered while one of its two zones was silent. It waited 10 s, and then went by the other zone's last probe. That one had been sent 8 s before, and many later ones had overtaken it.
The shard's count was that far behind from then on, so every step was that much later. None was early.

**Cause.** `ZoneClocks` took the probe that arrived last for the newest.

**Fix.** It ignores a probe whose two clocks both read less than in one from the last 2 s. `LostCountTest.aProbeThatOthersHaveOvertakenDelaysNoStep` failed before that.

## Open: every probe is late

If a link holds up every probe by seconds for the whole wait, the shard sees just what it would if that zone's clocks were behind. It then takes the lesser time, which is the rule that keeps steps from being early.
A pause in the probes begins the wait again, so this needs a steady queue of seconds. `LostCountTest.norDoesALinkThatHoldsUpEveryProbe` shows it.

Only a round trip could bound a probe's age. The shard would send a number, and believe only a probe that returns it within a second. It would then pay nothing for as long as the link is slow, and zones of 0.4.1 could not tell the time. That belongs in a redesign of the clocks.
