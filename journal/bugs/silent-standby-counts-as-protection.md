# silent-standby-counts-as-protection

**Found by** reading. No release had it.

**How it showed.** A standby was destroyed, and nobody took it over or wrote it off. `status` and `job show` went on calling its jobs protected, and no copy was made elsewhere.

**Cause.** One test decided both whether a copy counts and whether it is made again. It ignored silence, so that a short cut would not send every state again.

**Fix.** These are now two questions. A copy stops counting once its standby has not answered for 10 s. It is made again after two minutes, and only if another standby that may have it answers. So a holder that is cut off from everyone withdraws nothing.
Both times count from the present leader's first unanswered ping, so an election starts them again.

A standby that is declared lost was suspected too. That was no bug: zones treat it as written off from then on.

**Tests.** In `StandbyCopiesTest`, `aCopyDoesNotCountWhileItsStandbyIsSilentAndAShortCutSendsNoStateAgain` and `aCopyLeavesAStandbyThatStaysSilentButOnlyForOneThatAnswers` failed before the fix. `aCopyLeavesAStandbyThatIsDeclaredLostAtOnce` passed before it too.
