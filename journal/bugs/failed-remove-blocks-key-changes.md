# failed-remove-blocks-key-changes

**Found by** the tester of the operator's tools (a model).

**How it showed.** `replica add` made replica 4, whose machine never came. `replica remove z01 1` failed with "Start it, or remove it". Removing it was then refused, since "a site needs 3 replicas", and no key could be rotated.

**Cause.** The failed command had already signed a description without replica 1. It looked for the newcomer only as it told the site.

**Fix.** It looks before it signs.

**Test.** `KilledChangesTest.aRemovalThatIsRefusedForAnAbsentNewcomerSignsNothing`, which failed without the fix.

**Cost.** One more round of questions.

**Left.** A newcomer that dies between the two looks leaves the same state. Adding another replica ends it.

**Its tester.** No tester has tried it yet.
