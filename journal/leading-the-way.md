# Leading an operator through a lost site

**Problem.** A model that played an operator destroyed a zone with 201 protected jobs. `status` told it to replace replicas, and then to vouch for a loss. It never named a takeover, and it called the sink well. Nothing proved that a standby could run a copy, and nothing sent the jobs home.

## Who counts the unpaid jobs

| Option | Verdict |
| --- | --- |
| The sink keeps a count for each holder | Not built. It adds work to every move and payment, and "overdue" changes with time, so it needs an index by due time too |
| Peers repeat the dead zone's last count | Not built. A dead zone's workers may go on paying, so only the sink knows what is unpaid |
| **`status` has the sink scan its heads, only while a zone is down** | Chosen. `takeover` already counted that way, off the loop, 50,000 jobs a call. The scan now counts overdue jobs too.  |

`Health` still asks nothing. Its callers give it the counts, so the console and `status` agree. Prometheus has no such count, and its alert gives the jobs last held and the copies stored.

The advice is printed last, since 39 other zones each report the silence. A replica's line gives no advice while its site has no leader, since "replace it" needs one. A waiting replica no longer says "accept the loss by vouching".

## The rehearsal

| Option | Verdict |
| --- | --- |
| The standby walks its own copies | Not built. It cannot see the jobs that have none, and some copies are of jobs that have left |
| **The command gives the sink's heads to each standby** | Chosen. The standby judges each with the function that a real takeover uses |
| Replay in the command | Rejected. States would leave the zones, and the command would test its own jars |
| A Start with an epoch that the sink refuses | Rejected. A rehearsal could then take room, and a bug could pay |
| **A query that carries the copy** | Chosen. It has a query's threads and timeout, and no path to the sink. Old workers answer it with nothing |

A live job's replay needs its inputs, which only the sink's readers may list. So the command carries them, still encrypted.
The dry run ignores that a real takeover also fetches states from other zones, so it can name a job that would in fact be saved.

## Going home

`takeover undo` is [the undo of a drain](undoing-a-drain.md) with another selector: the stay began with a Takeover from that zone.
No zone counts such jobs, since that would add a field to every job in memory. So `status` suggests the undo only while the returned zone holds no job at all.

## Times

One run had 60,000 small jobs, with all 11 processes on three shared cores and no link delay. With the command's own start, `status` for the dead zone took 1 s, the dry run 3 to 4 s, and the count for the undo 2 s.
Nothing was timed at millions of jobs.

## What following the page found

- Replicas that were rebuilt with `keys renew-tls` crashed as soon as they led, since only `init` had written the first roster. `renew-tls` now writes it, and `TakeoverIT` rebuilds a zone that way.
- `custody up` waited two minutes for such replicas, and then stopped them. It now leaves them running.
- While a recovered sink waited for its zones, `status` offered `clocks accept`, which cannot be undone. Those zones confirm the time anyway, so it no longer does.
- Once live jobs could read their payments' ids, the simulator's test of the rehearsal failed. The ledger stores inputs without the job's tag, so the request now carries it.
- A client shows each site that site's own certificate. So a replay that only the sink's operator could ask for was denied to someone who had every certificate.

## A second trial

Another model played an operator with only `status` and the pages that it names, on a small local cluster. A destroyed zone's jobs paid again after 15 s, and a destroyed sink's after 38 s. It met four wrong turns, which are mended, and it has not tried again since.

| It saw | Now |
| --- | --- |
| A rebuilt zone's jobs came home with no standby | `status` names each setting that the zone forgot, and the undo waits for its standbys |
| "2 jobs", and "copies of 4 jobs" | The count includes leftovers, so `status` gives it as a bound and names the dry run |
| A dry run that was denied said that jobs might not pay | It fails as a denial |
| A rebuilt replica suggested `replica found` | It says that this is only for a site that has never run |
