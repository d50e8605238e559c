# Tests changed with the fixes to inputs, drains and workers

| Test | Change | Why |
| --- | --- | --- |
| `RowFileTest.idsThatOnlyResembleNotesOrNumbersAreRead` | The state `job` is in two rows, and not one | One such row has the very form of a second header, `note,job`, which must now be refused |
| `PostgresFaultTest.theManualsReaderSkipsNothing…` | It finds the manual's new query, which has four parameters | The query changed. Its checks did not |
| `OperatingMovesTest.aMoveThatIsSealedBetweenTwoPages…` | It heals one link, and not the whole network | That also let the held envelopes through, so the moves could end before the last page. It failed once another change had shifted the times |
| `checked.test.js` | It gives `checked` a step function, and not a result | `checked` now makes the call. Every flaw is still tried |
