# When a shard loses count of the time

**Problem.** After every machine of a shard has rebooted, clocks that are an hour ahead look like an outage of an hour. 0.4.0 believed them within an hour, and so [paid early](bugs/reboot-pays-an-hour-early.md). Beyond an hour it needed a person, even with right clocks.

**Rule.** Only as much time has passed as the shard's own clocks and most of its zones both say.

The shard gives its count in its reply to each probe, and the zone's leader counts on from it. The count is the date less the offset, so setting the date does not disturb it.
A zone's new leader has been told nothing. For that case the shard notes how far each zone's wall clock is from its count. Without that note, a shard whose date was behind would pay early after a blackout that left every clock right.
Such a clock [only confirms a time](bugs/one-zone-clock-delays-every-job.md), since it may be the wrong one.
A count stands only if [another clock bears it out](bugs/lone-count-sets-the-time.md).
The note needs format 6. Until then such a zone [cannot tell the time](bugs/unconfirmed-time-pays-early.md).

We had [turned down asking the zones](calendar.md#one-rule-for-wrong-clocks), since one that lied would move the others' payments. Taking the lesser of the two times answers that. Zones alone make no step early. They make steps late only as a majority, and by no more than the outage and a minute, or an hour if that is less.

| Turned down | Why |
| --- | --- |
| Always wait for the operator | Every power cut would need a person |
| Wait unless the zones' counts agree with the shard's clocks | It stops payments although the lesser time is safe. The shard waits only if they are over an hour apart, since going on could then move every schedule far |
| Take the wall clocks if they are within a second of the zones | Each reboot could gain that second. The zones' count is behind by a round trip, which errs late |
| Take the lowest zone | One zone could then delay all the others' jobs |
| Keep the old rule while the zones run 0.4.0 | It pays early. Such a shard [goes on from when it stopped](bugs/reboot-beside-old-zones-stops-the-sink.md) |

**No fix is possible** if most zones are wrong in the same way: they restart too, and their wall clocks gain as much. Every clock then reads what it would after a longer outage.

**The model** (`lab/models/clocks.cc`) found one error in the first draft. There, accepting the clocks went back to the last noted time, and lost time that both sides had counted. It now goes on from the lesser of the two. The model takes most zones to be right, and `recount.cc` has the zones that are not. That one found [two more errors](bugs/unconfirmed-time-pays-early.md), at four and five faults.

**Seeds** found another. While the shard waited for its zones, it still paid by its machines' old counts. One seed dated a payment 11 s behind, and another paid 31 ms early. It now pays nothing until it has settled on a count. It does not wait if it has heard every machine and the zones are no further behind.

Seeds are tied to a commit, and later changes shift their dice. So each cause has a scripted test.

| Seed | Broke | Cause |
| --- | --- | --- |
| 377, 5000609 | `TRUE_DATES`, `NEVER_EARLY` | The old counts, above |
| 5202228, 5301167, 5116253 | `NEVER_EARLY` | [A schedule that began under slow clocks](bugs/creeping-clocks-pay-early.md). The first was traced, and the last has the same faults |
| 5003512 | `NEVER_EARLY` | [One count outvoted another](bugs/one-zone-clock-delays-every-job.md) |
| 5102176, 5201560, 5307463 | `ON_TIME_AGAIN`, `SETTLES` | Two machines rebooted. Probably [a zone's wall clock overruled the third](bugs/one-zone-clock-delays-every-job.md). Each has such a jump, but their logs have no messages to prove it |
| 5308361, 5309822, 5314312, 5315730 | `NEVER_EARLY`, by up to 1.4 s | Not traced. They ran before a schedule had to begin at the count, their logs are gone, and they pass at d6f9fcec |
| 5414038, at bf176079 | `NEVER_EARLY`, by 1.2 s | [A count that no other clock bore out](bugs/lone-count-sets-the-time.md) |
| 7117203, at aeeffe1a | `NEVER_EARLY`, by 1.4 s | [Zones that had yet to be told](bugs/untold-zones-confirm-lost-time.md) |
| 7126296, at 75684818, and 8800930, at 5062e6b4 | `NEVER_EARLY` | [An operator was asked about a suspension](bugs/suspension-delays-every-job.md) |

A seed of format 5 broke `ON_TIME_AGAIN`, since `clocks accept` went by a round that lacked the one machine that had run on. It now waits for a whole round (`LostCountTest.norByAnOperator…`).

With the rules of aac3ed21, we ran those of the seeds 7116000 to 7137999 that move several clocks, which is about a third. All passed. The first 6,000 had also run while those rules were written.

## What we had assumed of other systems

The review of 0.4.0 (a model) named nine assumptions that their manuals contradict.

| The fact | Outcome |
| --- | --- |
| NTP slews the monotonic clock | [Fixed](bugs/ntp-slews-the-count.md) |
| Linux can tell of a suspension | [Fixed](bugs/suspension-delays-every-job.md) |
| Clones share a boot id | [Fixed](bugs/clones-share-an-origin.md) |
| `time-sync.target` waits for NTP only if a wait service is enabled | True, by systemd-time-wait-sync.service(8). No promise depends on it now, since clocks that boot wrong pay nothing early. Our units do not pull that service in: it ends only once a time server answers, so without one no site would start |
| NFS caches lookups | [Fixed](bugs/nfs-hides-files-and-repeats-links.md) |
| A link on NFS can work and report failure | Fixed with it |
| RocksDB compacts a checkpoint that is opened | Fixed. A backup opens its checkpoint with compaction off |
| PostgreSQL does not time a commit out | [Harmless](bugs/feed-misses-deleted-rows.md) |
| gRPC clients accept 4 MiB | Fixed. A page ends once it has passed 3 MiB |
