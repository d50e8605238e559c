# A newcomer's walk through 0.5.0

The tester is a model. It read only the README, the manual and the product's output until it had walked every path.
Its job pays a rising wage and its tax each second, to its own SQLite bank, so every job's total has a closed form.
The machine was busy, so the times are only rough.

| Path | Result | Wrong turns |
| --- | --- | --- |
| The demo, from a checkout | Passed | None |
| A job, a bank, a drain and a takeover | Totals exact | 1, 2 |
| A destroyed zone, rebuilt, with its jobs brought home | Totals exact, and the audit passed | 3, 4 |
| A destroyed sink, with no command at a zone | It served 14 s after the first command, with the commands in a script. Totals exact | None |
| The same, seconds after its off-site log went away | 20 s. Of 540 steps in doubt, 536 were released and 4 had to be settled. Nothing else was missing | 5 |
| The package's demo, as another user, with its checkout deleted | Passed | None |
| The chart, rendered with no cluster, and the units, read | | 6 to 9 |

| | Wrong turn | Mended by |
| --- | --- | --- |
| 1 | `status` said 1,680 payments when the bank had 3,360. It counts steps, and the bank counts effects | A note on the delivery page and in the glossary. The output still uses one word for both |
| 2 | The manual excused `delivery set` while the ledger is empty. An import then paid before `deliver` had started, which exited. `status` passed, and nothing reached the bank | The step is no longer optional |
| 3 | The operator's certificate was lost with the zone, so `replica vouch` was refused | The rebuild issues it. It also hands out the new description now |
| 4 | The page said that `status` names each next step. It repeats `rotate-signing` after that is done, and never names `takeover undo`. `policy set` fails for a zone that had no policy | The page says what happens |
| 5 | `ledger release` said to wait for a replay that never comes, since the job's stored state was past the step | The refusal and the page say when to stop waiting, and how to find the amounts |
| 6 | The Kubernetes page made addresses in a namespace that no command chose. It did not say that only the cluster can resolve them, and had no command for the sink | New steps, and values for the sink |
| 7 | The chart's limit of 4 GiB equalled the sink's heap, so the kernel would kill a busy replica. This was read, and not run | The default is 6 GiB |
| 8 | The steps of a deployment left out delivery | A step for it |
| 9 | The manual said that the sink has no `worker/`, but `init` makes one | The sentence. The unused certificate is still made |

## Left open

- A zone stores a job's state without waiting for the off-site log. So a recovery can leave steps whose amounts nobody knows, and the operator must compute them. Moving a job while the log is away, and then losing the sink, shows it.
- `status` does not warn if delivery was never set up.
- A rebuilt zone's `status` does not say that its jobs are still away.
- Not tried: systemd itself, a real cluster, S3, several shards, and the tutorial's Maven project.
