# drill-loses-a-majority-of-disks

**Found by** running `bad-day` on 20 cores, for [K20](K20.md). It is a bug of the drill, and not of the product.

**How it showed.** Two zones of forty never recovered. z26 had no leader and asked for an operator's word. z10 went on, but z01 raised an alarm about its tree, and two of its jobs were disputed.

**Cause.** The scenario strikes each site every 25 s, which is meant to give it time to recover. On those cores a restarted JVM took up to 29 s just to listen. So z26 had a second disk wiped while its first was still empty.
z10 had one disk wiped and its leader's rolled back, while the third replica had been down since before that leader's term. Nothing in z10 remembered the term, so its replicas elected the third, and it became a [restored zone](../../docs/security.md#what-is-not-defended).
Every promise assumes that a majority does not lose its data at once, so such a run judges nothing. Both zones did what the manual says of that case.

**Fix.** The drill keeps, for each site, the replicas that have lost a disk and not caught up since (`LostDisks`). A `wipe` or `rollback` of a leader or a follower waits while it would make them a majority. The scenario is unchanged, every harm still falls, and one that keeps within the promises is not delayed. A harm that names a replica's number is never held.

**Test.** `LostDisksTest`.

**Cost.** A harm that was held may fall after the traffic has ended.

**A second reader** (a model) found it as strict within the promises, by reading. A harm is held only where it would have taken a majority's data, a stall is still judged from the faults' real times, and one that cannot fall within two minutes fails the run. A disk can still be lost beside a replica that is only down.
It gave two cautions. A harm to a `follower` need not wait: it may take the empty replica's disk again, which is milder. And the report does not say how many harms were held, so a rebuild that has become slow shows only if it stalls moves or passes those two minutes.
