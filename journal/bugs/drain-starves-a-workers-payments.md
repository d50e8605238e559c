# drain-starves-a-workers-payments

**Found by** the first ordinary drain of a sick zone of [a million jobs](../a-million-jobs.md#a-workers-link-collapsed-beside-the-drain). It was never released.

**How it showed.** `status` said that a worker had had a step unpaid for 14 s. Its link to the sink carried under 2 Mbit/s, where its payments needed 5.3. Both times, the worker then changed to gRPC and caught up. The latest payment was 46.5 s late, and none was lost.

**Cause.** A worker pays in four bursts a second, of about 8 ms each. `Pace` took one burst for a sample of the link. If that burst met a stall, or a queue that the drain had filled, the rate fell at once from 200 Mbit/s to as little as 0.2.
It then stayed near 3. Every sender changes its rate by about the same factor, so a small one gains nothing on a big one.

**Fix.** A sample with under 40 ms of sending can at most halve the rate. A rate that is not judged again within 5 s is forgotten, as before.

**Test.** `UplinkTest.workersPayOnTimeBesideADrainThatFillsIt`. Without the fix, over 200 of a worker's 364 batches took more than 1.5 s.
