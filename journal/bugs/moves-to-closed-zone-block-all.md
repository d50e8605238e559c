# moves-to-closed-zone-block-all

**Found by** the tester of moves (a model).

**How it showed.** 250,000 moves waited for a zone that was closed and stopped, and every move to any other zone was refused.

**Cause.** A move that a zone's last advert refuses waits for a fresh advert outside that zone's line, so the line's limit never counted it.

**Fix.** They count towards the line's 50,000.

**Test.** `FinalAnswersTest.movesThatWaitForAClosedAndSilentZoneFillOnlyItsLine`, which failed before the fix.

**Cost.** None.
