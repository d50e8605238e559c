# Tests changed when drains began to send states ahead

Drains of large states now take [another path](../send-ahead.md) by default. The old one remains, for paced drains and for workers that answer no Peeks. These tests are about the old one, so `stopJobsFirstIn` gives them such a worker. No limit or assertion has changed.

| Test | Change | Why |
| --- | --- | --- |
| `UnstoredSealTest`, all | The old path only | It looks for the state in the envelope. `SendAheadTest` has the same faults on the new path |
| `RunsTest.aFastDrainLeavesNoWideWindowForOneOverALinkThatHasNarrowed`, `aDrainOverASlowLinkStopsOneBigJobAtATime` | The same | They narrow a link by holding envelopes, which no longer have the bytes. `SendAheadTest` holds the ciphertexts instead |
| `PaceTest.requestedMovesOfMediumStatesOvertakeADrainInTheLog` | The same | It needs a drain that is still held up by its own log after 450 ms |
| `PaceTest.aDrainShowsItsBytesItsRateTheTimeLeftAndItsLimit` | The same | On the new path the first job arrives a round trip later, so the first 4 s average 3.46 MB/s, where it asks for 3.5 |
| Four more of `PaceTest`, and one of `BigStateTest` | They run on both paths | |
| The count of states at rest, in every script and seed | It counts ciphertexts too, less those that wait. Those must then be erased within 31 s | A stored state may now be encrypted |
| `Packet.isReclaim` | A parcel with a key is no reclaim | |
