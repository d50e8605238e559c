# write-off-list-lacks-admitted-jobs

**Found by** the tester of operators' procedures (a model).

**How it showed.** After an outage of the link to the sink, the command exited with 0 and listed 763 of 4,000 stranded jobs.

**Cause.** It took "no unsettled transfer" for "the sink has every Seal". But a transfer settles on the receiver's verdict, whether or not the sink has the Seal.

**Fix.** `GetZone` gives `confirmed_size`, the number of first leaves that the sink has confirmed. The command waits until each zone has logged the write-off, notes its tree's size, and waits until that much is confirmed.
A zone says that it has logged one only once the entry has passed through both lines of its log, so no Seal to the lost zone can follow. The command also fails if a shard has halted, whose last steps may be too low.

**Test.** `WriteOffTest.aZoneShowsThatTheSinkLacksTheSealOfATransferThatHasSettled`, and `OtherZonesTest` for the command's side.

**Cost.** A zone with any record stuck on its way to the sink keeps the command from exiting with 0.
