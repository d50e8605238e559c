# Tests changed with the drill's evacuations

A second reader (a model) made this list from the diff from 0.3.1. None of these is weaker. The changes to `DrillIT` are in [fast-tests.md](fast-tests.md).

| Test | Old claim | New claim |
| --- | --- | --- |
| `CheckerTest`, the report's drains | A drain's record has these five values | The same five values. The record has gained others, which `EvacuationFiguresTest` checks |
| `LinkTest`, two tests of a cap | A packet waits this long | It leaves at this time. The bounds are the same |
| `PacketLevelTest` | `packetsMishandled` is 0 | The same count is 0, under the name `lost` |
| `ScenarioReaderTest.readsOpsWithTheirDefaults` | These ops have these defaults | The same, with the new fields' defaults |
| `LocalClusterTest` | Its clusters have the default plan | They have no off-site log, which this module cannot make. No assertion changed |
