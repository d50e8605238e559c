# Tests changed with the rule for stopping jobs

| Test | Old claim | New claim |
| --- | --- | --- |
| `WindowTest.aLongWideLinkIsFilledWithinFourRoundTrips` | The window reaches its cap of 16 MiB | It reaches the 42.5 MB that 1 Gbit/s needs at 340 ms |

A second reader (a model) compared this list with the difference from 0.3.1, and with each commit of the pacing. No changed test is missing.
The new claim had dropped the old one's upper bound, so nothing showed that the window has a cap. `WindowTest.itHasALimitHoweverWideTheLink` now does.
