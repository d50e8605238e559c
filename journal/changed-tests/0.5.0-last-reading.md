# A second reading of the last changes to tests

A model that wrote none of these changes compared each old test with the new one.

| Test | Change | Verdict |
| --- | --- | --- |
| `DeliveryTest` | It played 8 seeds, and not 12. No list gave a reason | **Weaker.** All 12 pass, and it plays them again |
| `TakeoverIT` | It expects "up to 2 jobs", a denied dry run and forgotten standbys | Weaker only by that bound, which is a known issue. Otherwise stricter |
| `Books`, in the simulator | A job whose whole chain is lost starts again at version 1, and is not paused | As strict. It already did so when a part was lost |
| `LostCountTest`, `DistributionIT` | One more case each | Stricter |
| `InboundTest`, `HeartbeatsTest`, `QuicPeerTest`, `CarrierFuzzTest`, `LedgerTest` | New arguments or message types | As strict |
| `LeftoversIT` | It compares the receiver's answer without the new `storing_ms`. With that field it failed. The field and this change were [both taken out](../slow-receivers.md) later | As strict. The field is a measured time, and a refusal, any other field or no answer still fails it |
| `ScriptedZone` | A test may play the sink instead | As strict. The other tests still play z01 |
| `only_a_new_job_is_left_or_lost`, in the checker of promises | It does not require a takeover in the new fault `blink_zone` | As strict for the other faults. That zone returns as its takeover begins |
