# K7: what a write-off takes with it

**Found by** reading this journal (a model). It has three parts.

## A job that was being sealed: fixed

**How it showed.** In the simulator, a zone heard of a write-off while a job was stopping for a move there. It sealed the job anyway, which stranded it.

**Fix.** A run looks again just before it proposes its Seals. And the sink now writes a zone off only after [90 s of silence](../deciding-a-write-off.md), while nothing starts towards a zone that has been silent for 3 s. So only `--force` can still meet a Seal on its way.

**Test.** `WriteOffTest.aJobThatIsStillStoppingIsNotSealedOnceItsDestinationIsWrittenOff`.

## A job that a live zone had admitted: fixed in the command

The sink freezes a job by its head, so one that had left the lost zone was frozen if the sink had not yet heard. The command now changes nothing until every zone that answers has had all its records confirmed (`OtherZonesTest`).
The first fix passed over any zone that did not answer the command, though only the operator's machine might be cut off from it. The tester of that fix (a model) saw this by reading. Such a zone is now passed over only after the same 90 s of silence at the sink (`OtherZonesTest`, `RunbookIT.twoZonesAreLostForGood`). A second reader (a model) saw both fail with these checks taken out of `requireReady`.
So a zone that is lost later than the first delays the first's write-off by that much. A zone that is silent for so long cannot be waited for, since it may be lost too. Its job is stranded and listed, and pays nothing twice (`WriteOffTest.aJobThatWasOnItsWayFromItIsStrandedWhereItArrived`).

Letting the sink take such an Admit after the write-off was turned down: the job may by then have been listed and made again.

## Lineages that the lost zone began: not fixable from what is stored

A Create or a Reassign is stored only by its writer, and the sink keeps only its hash. Once a majority of that zone's disks are gone, so is the record, and the lineage is incomplete (exit 3), never wrong.
A second reader (a model) looked for a copy that exists anyway, and found none. The sink's log has the record only until it is cut, and an envelope carries it only while it is unconfirmed.
Carrying the Create with a job's first Seal would not save a job that never left, nor any Reassign. Only keeping every such record and its proof at a second site would, which is a new store for a loss that the promises exclude. It was not built. An export made before the loss still verifies.
