# Tests that match a reworded message

| Test | Old claim | New claim |
| --- | --- | --- |
| `RulesTest` | A costly rule's refusal contains "steps for one job" | It contains "operations for one job". Only [the word](../the-manual.md#words-that-were-replaced) has changed |

A second reader (a model) checked this row against the diff, and found it true.
