# Shipping does not resume after the storage has hung

**Found by** the tester of the sink (a model), on real processes.

**How it showed.** The storage hung for 90 s, and was replaced. The old calls never returned. 48 s later a reader still had 10 of 460 payments.

**Cause.** The shipper had one call open, and never gave it up. Nor did a backup.

**Fix.** `RepeatingStorage` makes any call again every 20 s, and takes the first answer. It interrupts the other tries. A file counts as shipped only if the header is the same before and after it, and from format 6 it names its log.

**Test.** `RepeatingStorageTest` fails without the repeats, and `ShipperTest.aFileThatLandsInTheNextLogReleasesNothing` without the second look at the header. The seeds hang the storage, but stand in for the repeats.

**Cost.** Each hung try keeps a thread. At 1,000, the replica fails its calls and says to restart it.

**Turned down.** A plain deadline. Storage that needs longer than that for one file would never work, and one hang would end a backup of hours.

**The tester of the fix.** No tester has tried it yet.
