# A test of erasure whose shortcut did nothing

`StandbyCopiesIT` failed once, after [purge slots](../purge-slots.md) landed. A small copy was still in a standby's files after the two minutes that the test waited.

The test set back the time of each replica's file `purged`, to bring the next purge forward. But `FileAge` reads that time only at the start and after a purge, so this did nothing. The test had passed because every replica purged 150 s after the cluster's start, which fell inside its wait. A slot can come up to 160 s after the deletion.

The shortcut is gone. The test waits for the replicas' own bound of 240 s, with the settings that ship. The manual promises 300 s. The disks must hold exactly the same states as before.

**Second reading, by a model:** accepted. The assertion is the same. The wait is twice as long, but the old one was no bound of the product's, and the new one is `Retention`'s, within the manual's five minutes. `FileAge` does read the file's time only once, so the shortcut did nothing.
