# Tests of replication, the transport and containment that the join changed

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `RecoveryTest.aSenderThatWaitsForACoreDoesNotBlameItsLink` | Its link is now 100 Mbit/s with a queue of 5 ms | The test requires its sender to be slow enough to lag. The new pace makes up for each wait in one burst, so on an endless link that premise failed. With this link it carries 2.6 MB, and the test fails if `CodedLink` stops counting its own stalls |
| `CarriersTest.aLinkThatHealsDuringATrialStaysOnUdp` and `RecoveryTest.aLinkThatHealsAsATrialBeginsStopsLaggingBeforeItsDetour`, of the branch | Deleted | They tested the branch's wait before a detour, which is gone. 0.4.1's `aLinkThatHealsAsATrialBeginsNeverLagsAfterIt` covers the same case |
| `RestartedMajorityTest.aLeaderOfTermsThatTheVouchedReplicasHaveForgotten…`, of the branch | Deleted | It tested `FORGOTTEN_TERMS`, which is gone. The class is 0.4.1's |
| `SharedConnectionTest` | 0.4.1's, except that it does not count QUIC's one trial of a large packet as a lost message | That packet is new, and leaves with the handshake |
| `CodedLinkTest.norOnAVeryShortQueue…` and `RecoveryTest.aNarrowLinkIsNotOverfilled…` | They lost their marks as known bugs | They pass |
| `ContainmentTest.anEpochThatALiarHasTheZoneSealTwiceIsSettledTwice` | Its first move has a patience of 2 s | The script needs that Seal at once. A more patient move now waits a second for an overdue job to pay, and is then refused. Its assertions are the same |
| `StorageTest.anExpiredLogIsErasedWithoutWaitingForACompaction` | Its value is big enough to start a compaction, and it waits for that before it counts two more | It failed once on starved cores. By reading, the value could share a segment with the next write: its own compaction came late, or never, since one replica in twelve starts with a threshold of 64 KiB. The first counted flush could then end before that segment did, and this test allows no third. Its limits and its assertion are the same |
