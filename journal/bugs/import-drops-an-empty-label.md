# import-drops-an-empty-label

**Found by** the tester of clients and connectors (a model).

**How it showed.** JSON Lines with `"labels": {"pinned": ""}` made a job with no label, so a rule on `has(labels.pinned)` let it leave. The API keeps such a label.

**Cause.** The reader dropped every empty value, as it must for an empty cell of a table.

**Fix.** A string inside `labels` is kept even if it is empty. `null` still means no label.

**Test.** `RowFileTest.aLabelThatIsWrittenOutInJsonMayBeEmpty`, which failed before the fix.

**Cost.** Importing such a file again reports that the jobs which it made before the fix differ.

**Not changed.** Spaces around a label's value are still dropped, as `--label` drops them. Keeping them would make `" eu"` escape a rule on `"eu"`.

**The tester of the fix** (a model) found no fault. An empty `"label:x"` beside `labels` is still no label, like an empty cell.
