# unlisted-job-of-a-lost-zone

**Found by** the simulator, in 1 of 20,000 seeds, and shown by the tester of known leads about zones (a model), on real processes.

**How it showed.** A zone that was cut off from the sink created jobs, changed its keys, sent the jobs away and was written off. The jobs neither paid nor were listed. The tester of clients' records (a model) saw by reading that any job which leaves such a zone stops while that zone is dead.

**Cause.** The receiver brought records under a roster that the sink never got, so the sink dropped them. The reverse could happen too: the sink heard of the new roster, the zone died, and the receiver's copies were under the old one.

**Fix.** R17. A zone brings its peers' rosters with each repeat of an advance. A shard takes records under a newer, unrevoked roster without adopting it. It adopts one only when its zone says that it has brought all earlier records, or when the old one has a revoked key. An id that a written-off zone reserved, and whose Create does not count, is answered `STRANDED`. It is on no list, since nobody heard that it was created.

**Test.** `RotationTest`.

**Cost.** Format 6 at the shard. Old keys are retired at the sink about one round trip later, or once the zone reaches it. Records under a roster that the shard lacks need a second try.

**Turned down.** Adopting a roster that a peer brings would void a third zone's copies under the old one. Sending rosters with every first try would add their bytes to each move. Holding the rotation until the sink has everything would block a zone that cannot sign, for which a rotation is the cure.

The tester of these fixes (a model) made three rotations under moves, elections and a cut from the sink, and killed a zone in the middle of one. In that one run, only listed jobs stopped.
