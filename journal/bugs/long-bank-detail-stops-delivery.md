# One long detail from the bank stopped delivery

**Found by** the tester of the clients (a model), on real processes of 0.5.0. Rank 2.

**How it showed.** The bank rejected a payment with a `detail` of over 1,024 characters, which had an emoji where it is cut. From then on the shard's place never moved, and no rejection reached any job. After the next election the bank got nothing. A restart stuck on the same answer.

**Cause.** `Poster.shortened` cut between the halves of a surrogate pair. The client refuses a request with half of a character, and `Turn` sent that note again for ever. Only a note's reply could end a turn, so the copy never claimed another.

**Fix.** All text from the bank passes through `Poster.shortened`. It cuts between characters, and writes "?" for a half that the bank itself sent. A turn whose notes are refused for 30 s ends, and the copy claims another.

**Not done.** A refused note is never skipped, since that would lose its rejections. So one that is refused for some other reason would still hold the place, though no longer the turn.

**Cost.** After 30 s in which the sink logs no note, the payments since the logged place are posted again, with the same ids.

**Tests.** In `DelivererTest`, `aLongDetailIsCutBetweenCharacters`, `halfACharacterFromTheBankStopsNothing` and `aTurnWhoseNotesKeepFailingEnds` failed before the fix.
