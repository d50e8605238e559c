# Operating from the manual alone

**The reader was a model,** playing an operator who is new to Custody. It wrote its first trials from the README, `docs/`, `--help` and the systemd units, and read the source only after that.
The trials of cities, of creating jobs again, of revoking keys and of 0.2.0's database were written later.

## Method

The package was built in a fresh clone, which was then deleted. It said 0.4.0, and its demo passed every check.

Three zones and a sink ran on loopback, on two cores, with an off-site log and PostgreSQL. **Each operator had a home of their own, and each process its own directory and federation file.**
That found most of the manual's gaps, since the tests of its examples keep everything in one home. Processes ran by the units' command lines, with small heaps.

There were two new kinds of job. About thirty `rent` jobs paid n EUR at step n, once a second. One live `payout` job paid each instruction.
After each trial a script checked that every rent job had each step once with the right amount, and it totalled the payouts. After the sink's disasters the database was checked too.

## What held

| Trial | Result |
| --- | --- |
| Instructions, one sent twice, across a move | 120 of 120 paid |
| A new version, dropping the old one, and another build | 130 of 130. The job waited for `code accept` |
| Drain a zone, stop it, start it, refill it | 11 of 11 came back |
| Standbys, and `--wait-for-copy` | Every job of those zones was protected |
| A replica loses its disk and keys, in a zone and in the sink. A file is damaged | Rebuilt |
| A zone is restored, twice | Recovered. Standbys had the jobs that it had forgotten |
| A zone with a standby is lost | Every job was taken over |
| Two zones are lost | The first write-off named the second zone, as the page says |
| A zone with no standby is lost, and its worker lives | Ten jobs were created again from the list. Each amount was paid once |
| Two of five replicas of the sink are lost, with the leader | It paid on, and both were replaced |
| The sink is lost | Recovered, with no step in doubt |
| The sink is restored | It halted, and went on with two original disks and an empty one |
| The sink is lost with the end of its log | 1,891 payments were imported, and 10 steps were in doubt |

### Old data

Each release created 20 jobs, paid, moved one, retired one, drained a zone and exported three lineages. The cluster was then upgraded, finalized and given an off-site log.
In every run the old export verified, and the audit and `check-backup` passed.

| Release | Way | Old payments found unchanged | `drain undo` of the old drain |
| --- | --- | --- | --- |
| 0.3.1 | One process at a time. One zone also went back once | 273 of 273 | 18 of 18 |
| 0.3.1 | All stopped | 293 of 293 | 18 of 18 |
| 0.3.0 | All stopped | 272 of 272 | 18 of 18 |
| 0.2.0 | All stopped | 294 of 294 | 18 of 18 |
| 0.2.0, with its ledger in PostgreSQL | All stopped | 255 of 255 | **0 of 18** |

## Bugs

- [An undo missed jobs that 0.2.0 had admitted](../bugs/undo-misses-old-arrivals.md).
- [`status` said that a halted sink pays](../bugs/halted-sink-said-to-pay.md).
- [`payments` was silent on steps in doubt](../bugs/payments-silent-on-steps-in-doubt.md).

## Wrong turns

The manual now covers each of these.

| What the reader met | What was missing |
| --- | --- |
| `mvn package` began to run the tests | `-DskipTests` |
| A colleague who was given `operator/` could run no command | The federation file, and where both go |
| After one zone rotated its keys, another operator's `status` kept exiting with 1 | Every operator must add the new `site.json` |
| New replicas exited at once, in a recovery and after `replica add` | They need the new federation file. The recovery handed it out a step too late |
| `keys add-signing` failed for a restored zone | It runs on each replica's machine |
| A zone's operator was told to read `custody payments`, and was refused | That needs the sink's certificate |
| `status` never passed between restarts that added `city` | Wait for `/readyz` |
| The last step of a write-off, revoking keys, left the audit incomplete | It is only for stolen keys |
| The page said to pay every step in doubt by hand, while the command said that a reader may have got some | **After `--import-database`, the page's advice could pay twice** |
| "Install this release beside the old one", though the units name one path | The commands for the swap |

These words were used before they were explained: site, description, shard, note, absent, stranded, build, "a wrong vouch" and "true disks".

Three things remain unclear. A denial names the call (`set_code`) and not whose certificate would do. `ledger recover` prints a line at each change of whom it waits for, which was eight lines in 11 s.
A sink that is restored lists slightly fewer payments with `--allow-incomplete` than `status` counts (9,672 rows against 9,693), and the cause was not sought.

## Not tried

systemd itself, the users and their permissions, NFS, S3, Prometheus, several shards, the tutorial's Maven steps, a restored zone that loses a job, vouching, a full disk, and a new federation after a halt with no log.

## What CI runs

CI runs the commands as printed in the quick start, operating, sites, the tutorial, the upgrade from 0.3.0 or earlier, the restored zone and the lost sink.
It reads no command from deploying, versions, standbys, takeovers, the other disasters, or the upgrade from 0.3.1. Most of those have process tests with commands of their own.
Nothing starts the systemd units, or swaps `/opt/custody`.
