# ready-while-replaying-to-the-first-note

**Found by** the tester (a model) of [rolling-restart-is-taken-for-a-cold-start](rolling-restart-is-taken-for-a-cold-start.md), as what that fix leaves. **It is open. No fix was tried, and no test in the project shows it.**

**How it shows.** A zone was down, and a busy sink of 0.3.0 was upgraded. A second rolling restart followed 2 s later, going by `/readyz`. In 5 runs of 6 it counted as a cold start, and that zone's job paid nothing in the 13 s watched. With 1.5 s more after each gate it did not. Nothing is lost.

**Cause, by reading.** `Ledger.lacksProcess` is false while there is no note. A replica whose rows are from before the first note says that it is ready while it replays up to it. Rows are flushed within a minute, which should end the window.

**Left to try.** Be ready only once the replay has caught up.
