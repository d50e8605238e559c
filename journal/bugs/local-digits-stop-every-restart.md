# local-digits-stop-every-restart

**Found by** the tester who tried failures that other projects had reported (a model).

**How it showed.** With `LANG=ar_SA.UTF-8` a zone started and moved jobs, and then no replica could restart: "٠٠٠٠٠٠٠٠٠٠٠٠٠٠٠٠٠٠٠١ is not a log segment; move it away". That file was its whole log.

**Cause.** `String.formatted` writes `%d` in the digits of the default locale. `Segment.file` named segments so, and `SegmentLog` listed only ASCII names. About 200 other format strings wrote messages in the same way.

**Fix.** Names on disk are formatted with `Locale.ROOT`, and a segment with other digits is renamed when the log opens. Every process but a worker also sets its default locale to `ROOT`, which covers the messages.
A worker keeps the machine's locale. Its jobs may have been formatting with it, and changing it under them would change what a replay computes.

**Test.** `SegmentLogTest.opensAgainInALocaleWithOtherDigits` and `opensASegmentThatWasNamedWithOtherDigits`. Both failed before the fix.

**Cost.** Commands write `1,000` in every locale.

**What did not work.** The tests could not name such a file under Maven in the C locale, so Surefire now sets `LC_ALL` as the launcher does.

The same cause overwrote [a signing key](local-digits-overwrite-signing-key.md).

**The tester of the fix** read it and found nothing, but had no time to run it.
