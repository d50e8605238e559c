# A probe that was held up can make every schedule later

**Open.** Found by one simulator seed in 28,000. A script that was written from its trace did not show it.

**How it showed.** A shard was recovered while one of its two zones was silent. The other zone was then cut off, and its probes arrived 7 s late. The shard's count was 7.5 s behind from then on, so every step was that much later. None was early.

**Likely cause.** `ZoneClocks` takes a probe's count for the zone's present one, since it cannot tell a probe's age. After 10 s the shard goes by the zones that answer.
