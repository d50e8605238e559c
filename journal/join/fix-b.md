# Files of jobs, "never", and the outside check

| Problem | Choice | Test |
| --- | --- | --- |
| The branch had 0.4.0's guesses about totals, and main had more of them | Neither: [a stated count](../stated-counts.md), and fewer guesses | `RowFileTest`, `MadeUpFilesTest` |
| `job send --file` refused one key for two jobs | The pair of job and key is unique, with the command's own job for rows that name none | `RowFileTest.ordinaryInstructionsAreRead` |
| `job send --file` dropped a no-break space from a job's id, which an old job may have | It refuses the row. Asking the sink, as `move` does, would make `--dry-run` need a cluster | None |
| `visits` said "never" on the last holder's word | [Every visited zone must answer](../bugs/visits-says-never-for-a-disputed-copy.md) | `NoWithoutProofTest` |
| The outside check failed by chance | [Two faults of the check, and one of the product](../changed-tests/0.5.0-fix-b.md) | The check itself, and `MistakenRestoreTest` |
