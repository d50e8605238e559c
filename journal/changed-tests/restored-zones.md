# Tests changed with the rules for restored zones

| Test | Old claim | New claim |
| --- | --- | --- |
| `ContainmentTest.norDoneFromOneThatHasForgottenItsAbort`, a known bug | The move does not hear "done" | Renamed `aJobPaysWhereItWasAdmittedByAZoneThatHasForgottenItsAbort`. It hears "done", and the job pays at the receiver. The old claim allowed a job that paid nowhere |
| Every restore of a zone in `ContainmentTest`, `FalseSealsTest`, `RunsTest` and `WriteOffTest` | A restored zone forks, and the harm is contained | The same assertions. A restored zone now refuses to fork, so these call `restoreUnnoticed`, which hides the proof from it as sites of 0.3.1 do. `RestoredZoneTest` has the restores that are noticed |
| `RunbookIT.aJobIsDisputed` | The same, on real processes | The same assertions. The zone gets a new roster before it hears from anyone, and so does not notice |
| The simulator's `Books` | The sink's head only ever grows | An Abort with no Return may be replaced by another verdict on its Seal. Nothing else may |
| Random seeds with a restored zone | 10% of seeds. Jobs may stall for ever, and answers are barely checked | 20% of seeds, with up to four restores. `RestoredZones` lists the only things that may go wrong. The seeds that race two branches use `restoreUnnoticed` |
| `LedgerConformance.aChainHasNoGapsAndNoForks` | An Admit is refused once the sink has an Abort | It is refused once the sink has that Abort's Return. Two lines changed places |
| `BigStateTest`, the huge advert | It has version 99, and is not learned | It has the next version, since versions are now times |
