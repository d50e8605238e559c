# Tests changed with the fixes to clocks, verdicts and descriptions

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `OpenSeedsTest.aRestoredSenderCallsNoReturnedMoveDone` | The seed is replaced by a script of that name in `WriteOffTest` | The script fails on 0.4.1 in all four cases, and does not depend on the order of messages |
| `ClockFaults` | It no longer excuses slewing of a shard that is unfinalized and has no leader. It reads a shard's format from the ledger | Stricter |
| `WrongClocksTest.norBeforeThat`, `CutLinksTest.aSenderErasesTheState…`, `MistakenRestoreTest.aRevocationThatTheSinkConfirms…` | No longer expected to fail | Their bodies are unchanged |
| `SimulatedSink.recoverOn`, `SinkLosses` | A recovery reboots the machines. Once the faults end, the operator accepts the clocks | The reboot is a new fault. Accepting changes nothing unless the shard waits for it, and early steps are still not excused |
