# relays-late-reply-hangs-moves

**Found by** the tester of the fixes to links (a model), from a heap dump. Rank 2. It was never released: it came with [K6](K6.md)'s check that the sink has this very Seal.

**How it showed.** z02 could not reach the sink, and relayed through z01, whose own link cut out for 2 s now and then. Some moves from z01 to z02 were never answered, nor were their repeats, though the jobs had moved and paid.

**Cause.** A relay makes its peer's call on its own channel. If a silence has that call given up, its late reply is taken for one to the relay's own advance. It told of the Admit, which comes after the Seal, so it displaced the word on the Seal that the move was waiting for. Nothing asked again.

**Fix.** The leader notes only what the sink says of a record that it has yet to see confirmed.
By reading, the same path was worse with a lying peer: it could ask for a reply that names leaves, which the relay would have taken for its own. A relay now asks for no such reply.

**Tests.** `CutLinksTest.aLateReplyToARelayedAdvanceDoesNotHideTheRelaysOwnFence` and `aRelayAsksForNoReplyThatNamesAnotherZonesLeaves` both failed before.

**What failed.** Two simpler scripts passed without the fix: a later change had hidden the hang from a move's first call, and left it to a repeat at a new leader.
We also began to list the ids of relayed calls, and dropped that, since a reply that arrives twice would have passed the list.

**Cost.** None.

**The tester of the fix** (a model) ran the script, which passes with and without its trigger.
