# One package for each subject, and one name for each class

**The problem.** `core.sink` had 95 files in one folder. About fifty class names were used twice or more, so a search for `Job`, `Round` or `Outbox` found unrelated things. "Trial" meant a pre-vote, a test of a link, a test of a key, a drain's test and the search for a job that kills its worker.

**What we did.** Two commits only rename and move. A small program on the compiler's tree API changed each reference by the class that it resolves to, so no two classes of one name were confused.

- The sink has eight packages under it. Its root keeps the leader, the state machine, `Ledger` and the queues.
- No two classes of the product share a name. Where one of a pair is in the public API, the other was renamed.
- In the code, a trial is now only the search for a fatal job. Three released protobuf fields keep the word, and so do the files that test an off-site store.

**What it cost.** Some 530 classes and members that were private to the package are now public. So the compiler no longer keeps the rest of `core` away from them. Grouping by subject cuts across who calls whom: nearly every rule reads `Ledger` and `LedgerJob`.

| Option | Outcome |
| --- | --- |
| Keep one package | Everything stays private, and a newcomer meets 95 files with no order |
| Split by subject | **Chosen** |
| Split, and put an interface between each two packages | Not built. It would change logic in commits that should only move it |

**A wrong guess.** `Ledger` first moved to `sink.ledger`. But `OldFormatSimulationTest` runs one class on both this build and 0.4.1, and that class names `Ledger`. So it stays where 0.4.1 has it.

Older journal entries use the old names. `git log --follow` finds each file.
