# A write-off waited for another lost zone

**Found** by seed 715668 at e6120eca. Fixed. Two write-offs never became final, so neither had its list.

A standby holds up a write-off until the other end of each unsettled move has answered (T10). It left out ends that were absent, but a zone with no standby is declared lost without ever being absent.

**Fix.** `Review` also leaves out an end that the shard has given up. The test is `TakeoverTest.norDoesASealFromASecondLostZone`.
