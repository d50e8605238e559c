# Changed tests: files of jobs, and the outside check

| Test | Change | Why it is as strict, or why not |
| --- | --- | --- |
| `RowFileTest.aTotalIsFoundInAnIgnoredColumn` | Replaced by its opposite, `anIgnoredColumnCountsForNothing` | Weaker on purpose: [ignored columns count for nothing](../stated-counts.md). The same file is still refused with its amounts in a label |
| `RowFileTest.refusesWhatItCannotBeSureOf` | Ten rows expect other words | Each file is still refused, at the same line |
| `MadeUpFilesTest.aGoodFileIsRefused…` | A state of 1 to 12 may be doubted under any kind of id | Weaker on purpose: the last row is checked whatever its id. Each refused file must now be read with its count |
| The outside check's period for `departures` | Its ends are two different dates of Seals | The check was wrong. A drain writes many Seals in one millisecond, so the period could be empty, which the command rightly refuses |
| Its `verify --ask-sink` | It must pass in the reading that is judged. In one that is thrown away since a zone wrote a record, it may also say that the head has changed | The check was wrong. A late worker causes a Reassign, which rightly outdates an export. The check read everything again, but kept this one failure |
| Its reading of the evidence | It also starts again if the sink lacked a record at its start | The same race, a moment earlier |
| Its `setPolicy` | It repeats a call that a cold zone puts off | [The product gave the wrong code](../bugs/cold-zone-confirms-a-policy.md#the-code-of-the-refusal). No refusal is newly allowed, and the call must succeed within the same time limits |

The logs of the outside check's two failed runs were not kept, so its causes come from reading.

The join gave the check's sink an off-site log from the start, so its exports now have confirmations. Two of its forged exports changed:

- The export that is cut short lacks the confirmation, and must verify offline as before. A new copy keeps it, and must be rejected.
- The wrong index is put in a record's line, as before, and not in the confirmation that now comes first.
