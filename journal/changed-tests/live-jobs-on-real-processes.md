# Tests changed while trying live jobs on real processes

| Test | Old claim | New claim |
| --- | --- | --- |
| `LiveJobTest.aJobCannotEndWhileAnInstructionWaits` | A job with slow steps consumes an instruction that follows its last one. This passed with the sink's check taken out | The same, with the last step's write held on the network until that instruction is accepted. It catches the planted bug `job-ends-with-unread-instruction` |

A second reader (a model) read that test, and ran its planted bug. It is stricter than before. `TutorialIT` has only gained assertions since 0.3.1.
