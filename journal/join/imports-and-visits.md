# Files of jobs, "never", and the outside check

| Problem | Choice | Test |
| --- | --- | --- |
| The branch had 0.4.0's guesses about totals, and main had more of them | Neither: [a stated count](../stated-counts.md), and fewer guesses | `RowFileTest`, `MadeUpFilesTest` |
| `job send --file` refused one key for two jobs | The pair of job and key is unique, with the command's own job for rows that name none | `RowFileTest.ordinaryInstructionsAreRead` |
| `job send --file` dropped a no-break space from a job's id, which an old job may have | It refuses the row. Asking the sink, as `move` does, would make `--dry-run` need a cluster | None |
| `visits` said "never" on the last holder's word | [Every visited zone must answer](../bugs/visits-says-never-for-a-disputed-copy.md) | `NoWithoutProofTest` |
| The outside check failed by chance | [Two faults of the check, and one of the product](../changed-tests/0.5.0-imports-and-visits.md) | The check itself, and `MistakenRestoreTest` |

## Runs of the outside check

No run had its cores to itself, and five passes in a row are still owed.

| Tree | Cores | Result |
| --- | --- | --- |
| 0.4.1 with its fixes, and the join | The same two, for the first five minutes | Both ran out of their 15 minutes |
| 0.4.1 with its fixes | Two, beside a whole run of the tests | It ran out of time, after its operations had taken over 150 s |
| The join | The same | The check's cut export kept its confirmation, which is mended. Moves took up to 52 s after every process restarted. An eviction of the one 4 MiB job took 128 s, probably since the check reclaims a move after 4 s. A cold zone put off a policy, and then took it |
| The join, with that mend | Four, and then two, beside that run | Both passed, in 501 and 674 s |
| 0.4.1 with its fixes | Two, beside that run | Only `SETTLES_IN_30_S` broke, at 41 s, across the restart of every process. That looks like [K20](../bugs/K20.md) |
