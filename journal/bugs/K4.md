# K4

**Found by** a reader of the project's own records (a model), in [repeats.md](../repeats.md#a-refused-move).

**How it shows.** Once a zone's stored refusals fill their room, about half a million and more as its history grows, a move that cannot be made gets `RESOURCE_EXHAUSTED` and no outcome. Refusals are never freed.
`RepeatsTest.aZoneThatIsFullOfRefusalsGivesNoOutcomeThatItCouldForget` reproduces it.

**No fix is possible.** Two promises meet here: each repeat hears its first outcome for ever, and no caller can make a zone's store grow without bound.
Callers choose request ids, so there is no end to distinct requests. While a job keeps its epoch, a zone that has refused some of them must go on refusing exactly those, and carry out any other.
Which ones it refused cannot be worked out from anything else, so that takes room for each. With finite room it must either forget a refusal, and then move a job after saying that it never would, or stop giving refusals.
It does the second, which is the one that says nothing false: the caller has heard no outcome, so a repeat that later seals contradicts none.

**Turned down.** Freeing a refusal once its epoch has ended would be safe, but its repeat would hear `EPOCH_NOT_HELD` in place of its first outcome. The Java client would then take the request for new, which is [the bug that it had](java-repeat-moves-a-refused-job.md).
