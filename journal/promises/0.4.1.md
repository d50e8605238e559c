# The manual's promises in 0.4.1

A reader of 0.4.0's manual (a model) listed 29 promises that the release had weakened, and 23 places where its documents disagreed. Another model compared each with 0.4.1's manual and the bugs' accounts. It also read the code of the gate, write-offs, outages, a move's outcomes and the check for a restore. It ran no cluster, so the evidence for each fix is in that fix's account. The ids are the first reader's, and have gaps.

The changelog's entries for earlier releases are history, and were left as they are.

## Weakened promises

"Stays" means that the caveat remains, for the reason given.

| Id | What 0.4.0 gave up | Outcome |
| --- | --- | --- |
| W1 | One zone that is down at a cold start stops the shard | Restored, since [a log is now the default](../bugs/third-zone-stalls-a-move.md). It stays with `offsite=none`, or a log that was behind or is empty, where [only zones can know](../what-a-log-proves.md) |
| W2 | A step is paid again if its zones were excused | Restored by the same default. With `offsite=none` it is a known issue with [no possible fix](../what-a-log-proves.md) |
| W3 | A waiting or halted shard refuses reads | Stays. The refusal replaces an answer that may be short |
| W4 | A new shard waits for its database, and giving that up takes every replica | Stays. A new shard [looks like a wiped one](../bugs/wiped-sink-reads-as-empty.md), and [one replica's setting must not be enough](../bugs/one-replica-gives-up-the-database.md) |
| W5 | Readers and cold starts wait for the log, and a worker may hear "paid" for a lost step | Stays. [Not waiting could pay twice](../bugs/cold-start-waits-for-storage.md), and [that answer moves no money](../what-a-log-proves.md#why-workers-do-not-wait-for-the-log) |
| W6 | A backup can serve, and so halt the true data | Restored if the log was behind at the backup, or the copy decides nothing. The rest [looks just like a restart](../bugs/restored-copy-ships-its-elections.md) |
| W7 | Only the log's last file is checked. Nothing trims or encrypts it, or recovers a sink | [The check is restored](../bugs/offsite-gap-unnoticed.md). The other three are features |
| W8 | Steps can be early after a reboot, a suspension or creeping clocks | Restored for all three. It stays where [every clock gains alike](../lost-count.md) or [as slowly as drift](../bugs/ntp-slews-the-count.md), and for [the one second](../calendar.md#what-the-checks-found) |
| W9 | A long outage needs an operator, and steps can be late for good | [Restored](../lost-count.md) where the clocks are right and the zones confirm them. Otherwise the other choice is to pay early |
| W10 | Setting an unfinalized shard's clocks back delays steps | [Restored](../bugs/unfinalized-shard-clocks-back.md). Accepting that date still needs format 5 |
| W11 | A restored zone cannot be drained | Stays, and is among the README's limits. It needs [a command that recovers a zone](../restored-zones.md#ending-it) |
| W12 | Its jobs stop if they changed worker since the backup | Stays, and needs the same command. The others now [outlive their worker](../bugs/restored-zones-jobs-stop-with-their-worker.md) |
| W13 | The true disks help only if the zone signed nothing | [Restored](../bugs/true-disks-count-as-restored.md) |
| W14 | An Abort is final only with its Return | Restored in words. Z1 acts only after a receiver has forgotten its Abort or lied, and now says so |
| W15 | After a restore, an epoch is computed twice, an outcome changes, or a done move returns | Stays. A majority's data is gone, which every promise excludes. Two workers of the restored zone [may now share an epoch too](../bugs/restored-zones-jobs-stop-with-their-worker.md) |
| W16 | A restored zone does not always notice | [Restored](../bugs/restored-zone-misses-its-restore.md) whenever a site within reach shows proof. Without proof, a restore looks like a restart |
| W17 | Retired keys can forge a verdict, and present keys a restore | [Restored](../bugs/retired-keys-forge-a-verdict.md): retired keys decide no move. Stolen present keys sign just what the zone would, so that stays |
| W18 | A cold zone waits for each job's shard | Stays, since that is how it finds a restore. It now waits up to 3 s for its peers too |
| W19 | A write-off waits for every zone, and for a waiting or halted shard | One shard [no longer blocks the others](../bugs/write-off-blocked-by-one-shard.md). The rest stays, since [the list could be wrong](../deciding-a-write-off.md#choices) |
| W20 | A write-off's list can grow | Stays, since the Seal comes only later. `status` now [fails until the operator has the new list](../bugs/write-off-list-grows-after-final.md) |
| W21 | A write-off needs finalized shards | Restored for the upgrade from 0.4.0, since format 5 is enough. Format 4 cannot log the stages |
| W22 | 0.3.0 needs a full stop, and a new format an operator | Stays. That is [the price of going back](../formats.md). Both 0.3.1 and 0.4.0 upgrade under traffic, which the promise now says |
| W23 | Going back needs right clocks and sometimes `archive=DIR` | Stays for 0.3.1 alone, whose code cannot change. Going back to 0.4.0 must keep `offsite=DIR`, which the steps had left out |
| W24 | A file that is cut in its last cell is imported | Stays. It has the bytes of a whole file with no last line break, and [those are ordinary](../bugs/import-pays-totals-in-other-languages.md). Only refusing them all would end it |
| W25 | A real job may be refused as a total | Stays, and [the rules have grown](../bugs/import-pays-summary-rows.md). The other choice is to pay a total. The error names the row, and JSON Lines takes it |
| W26 | `drain jobs` may list too many for a drain of 0.2.0 | Stays. That release [never stored the fact](../bugs/drain-jobs-lists-other-moves.md), and the list says so |
| W27 | A replica is ready while its shard waits | Stays. Its calls are refused and `status` fails, so no answer is wrong |
| W28 | Three new known bugs | [Unlisted job](../bugs/unlisted-job-of-a-lost-zone.md) and [Overslept arrival](../bugs/arrival-oversleeps-a-newer-date.md) are fixed. So is [Forgotten hop](../bugs/forgotten-hop-under-old-keys.md) |
| W29 | `./test` skips what it cannot install | Stays. It names each skipped test, and `--strict` fails for one |

### Words of 0.4.0 that could not hold

"Only one of them pays" does hold for two zones, and is back. So is "finds out" with no caveat about when, since the old words named no time. Fewer jobs may stop than in 0.4.0, which let any job stop that the zone held.

- **"The zone finds out if the sink or a peer has something that it lost."** Until that site says so, the zone has [the same disks and messages as a sound one](../bugs/restored-zone-misses-its-restore.md). 0.4.0's page on security said as much. The proofs that wait for `finalize` are ones that an unfinalized site must not store, so that it can go back, and 0.4.0 did not store them either. Its exception for new keys is gone.
- **"Two zones may compute one epoch", and no two workers.** Take a backup while a job has had no worker in its epoch. The zone then gives it one, which needs no record, and that worker is cut off from the zone. Restored, the zone lacks nothing that any site has seen, and gives the same epoch to another worker. 0.4.0 did so too, and its simulator excused it.
  0.4.1 does this in more cases, for a reason. A restored zone cannot tell a dead worker from one that is cut off. It must go on paying, and a new epoch would be a record that its true disks lack.
- **"Until then the job runs nowhere."** A worker that has missed its Stop [pays until the fence](../bugs/sealed-job-pays-until-the-fence.md), in every release.

## Contradictions

| Id | The question | Outcome |
| --- | --- | --- |
| X5 | Can a restored sink pay twice? | No reader gets a step twice with the default log. R14 now says that it rests on the log. `offsite=none` and a restore to 0.3.1 are known issues |
| X10 | Do hanging jobs stop those that have paid? | Only if they had paid too, which the known issue now says. K17 is **open** |
| X18 | Is waiting always safe? | Yes. A restored zone signs only Aborts, and a lost zone's workers pay only what falls due, once |
| X20 | Do PostgreSQL's faults stop payments? | Only after a cold start, as the manual says. [That wait stays](../bugs/cold-start-waits-for-storage.md) |
| X22 | Does a handoff include the state's time on the link? | Yes, as the glossary says. Promise 5 allows that much on top, as before, and no longer redefines the word |
| X25 | Is an Abort for ever? | Yes, unless a zone loses a majority's data or lies. See W14 and W15 |
| X26 | Do other zones' jobs go on after a restore? | Yes. Forgotten hop broke that, and is fixed |
| X27 | Does a restored zone find out? | Yes, and a rotation no longer hides it. Both pages now say that the proof must be at an honest site within reach |
| X28 | Do a restored zone's forgotten jobs pay? | No. The step that said otherwise is gone |
| X29 | Who must be finalized for a zone to find out? | A zone of any format compares, and a shard shows proof from format 5. Some proofs need the zones finalized too, which all three pages now say |
| X30 | Must a restored zone be replaced? | Not if its true disks exist. The README says so |
| X31 | Is every stranded job listed? | Yes, [it is fixed](../bugs/unlisted-job-of-a-lost-zone.md) |
| X32 | Does a shard take a lost zone's records? | None that the zone sends. Other zones may bring their copies. `sink.proto` and the glossary now say so |
| X33 | What does `--force` skip? | The silence, and the client's own look for the zone. The sink's page was wrong |
| X34 | Can setting clocks, a move or a restart change when a step is paid? | No, while most of a shard's machines keep count. Small settings, unfinalized shards and moves are fixed. W8 and W9 have the rest |
| X35 | Does a shard wait after a jump of over an hour? | Only if it has lost count. The rule now says which two times it compares |
| X36 | Does a setting affect safety? | `write_off_silence_ms`, `offsite=none` and `ledger=none` do, and the page names all three |
| X37 | Can a zone that is cut off from the sink be drained? | Yes, while the sink serves. With the default log, a cold shard goes on without one zone. W1 has the rest |
| X38 | Can the ledger be rebuilt from the log? | Yes, and every file that it needs is checked. Only tests call `Rebuild`, which the formats' page now says. A command is a feature |
| X39 | Does a cancelled drain count a job that leaves later? | Yes, [it is fixed](../bugs/undo-file-misses-moved-jobs.md) |
| X40 | Has the zone sealed nothing after `STRANDED`? | It may have, since a Seal can come before the write-off. So it may before `DISPUTED`. `zone.proto` was wrong |
| X41 | Is every flaw of a file an error? | Every one that shows in the file. The page names the three that cannot. See W24 |
| X42 | Do the known issues have the steady run at 526 ms? | They do now. K21 is **open** |

## Caveats that excuse a loss or a wrong answer

These are open bugs, since the journal neither shows that no fix is possible nor names a feature. Each is among the README's known issues. The last three come from reading, and have no test.

- [Uncounted steps](../bugs/data-only-restore-skips-rows.md): the database's query does not guard a step whose `lines` is null.
- [Cut key](../bugs/lost-zones-cut-keys-revoke-nothing.md): part of a key that an earlier release signed revokes nothing. The changelog has a step for it.

These remain beside those in the tables, and have their reason or their feature.

| Caveat | Why it remains |
| --- | --- |
| A lost zone's jobs must be created again | It needs takeovers |
| A halted sink with no true data ends the federation | It needs a recovery from the log |
| A wrong vouch loses done moves | [The disks have the same bytes](../bugs/wrong-vouch-loses-done-moves.md) as in a sound run |
| A second copy of the sink may give old heads | [It sees what the only sink sees](../bugs/idle-copy-lists-a-short-ledger.md) while the storage is away |
| An archive's storage must be mounted before its first use | [It looks like a local directory](../bugs/archive-dir-not-mounted.md) otherwise |
| A jump of under an hour misdates payments | [It looks like a correction](../bugs/wrong-clocks-date-payments.md) |
| A stop by a hypervisor makes steps late | [It looks like a jump](../bugs/suspension-delays-every-job.md) |
| A liar chooses its dates, and retired keys can forge an export of their time | [No verifier can tell](../bugs/K9.md) |
| Lines of administrative calls are dropped past 4 MiB | The other choice [lets a log collector block an evacuation](../bugs/admin-log-drops-lines.md) |
