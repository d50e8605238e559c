# Tests changed with delivery to a bank

| Test | Old claim | New claim |
| --- | --- | --- |
| `RecoveryIT` | `status` passes after recoveries that left steps in doubt | It fails for those steps, and passes once they are settled |
| `aPaymentReadsBackExactly`, and `Databases.assertCatchesUp` | A payment reads back with its fields up to `previous_sequence` | Also with its ids, and a tag that is the start of its Create's hash |
| `TutorialIT` | Each row of `custody payments` ends with its reference | The id follows the reference. It also checks the bank's books |
| `JobTesterTest` | Its jobs pay effects with no payer, and a live job is upgraded to a plain one | Production refuses both, and now so does `JobTester`. The jobs are made valid |
| `RolesIT` | Any operator or auditor may make a zone's `Get` calls | Except the new `GetJobHistory`. The other new calls are added |
| `ListeningJob`, in the simulator | Its payments depend on the times and instructions that it saw | Also on its own id and its payments' ids, so every seed checks that those never change |
| `AnsweredCallsTest` | Every call that changes something is doubted as a late copy, unless it has a serial, a hash or a step | Two more are left out. A note of `Deliver` names its turn and its serial, and a late claim only begins a turn that lapses in 3 s. `DropInstruction` names the record by which its zone holds the job, as `AddInstructions` does, and a repeat changes nothing. The operator's own `SkipInstruction` is doubted |

**Second reader (a model).**

- `TutorialIT` was weaker, since it no longer checked how a row ends, or that an id follows. It now requires the reference, and then the id of that very step.
- `AnsweredCallsTest` is weaker by those two calls, and the handlers bear the reasons out: a note needs the present turn and the last or next serial, and a repeated skip returns the first one's record. It also now counts `ReadJob`, `ReplayCopy` and `GetJobHistory` as reads, which the table omits.
- The rest are as strict or stricter. `ListeningJob` still depends on the step's number, through the payment's id.

**The tester of delivery (a model)** read them too, and agrees. The list lacks `LiveBooks`, which is as strict for a script that skips nothing and has no bank.
