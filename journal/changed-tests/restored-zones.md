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
| `RestoredZoneTest.aZoneThatIsNotFinalizedNoticesToo…` | The zone's advert says "closed" once it has logged its restore | It logs the restore once it is finalized, and a peer refuses a move to it even before. [The advert no longer changes](../bugs/true-disks-count-as-restored.md) |

A second reader (a model) compared this list with the changes since 0.3.1 to `ContainmentTest`, `RunsTest`, `WriteOffTest`, `RunbookIT` and `Books`. Each replacement is as strict, and none is missing. The rules of `RestoredZones` were read only in part.
