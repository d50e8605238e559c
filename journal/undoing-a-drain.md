# Undoing a drain, and stopping an empty zone

**Problem.** To refill a zone, its operator needed a file of jobs and the credentials of every zone that had taken some. While the zone was down, `status` failed and Prometheus paged.

## Who sends the jobs back

| Option | Verdict |
| --- | --- |
| Let the drained zone's operator call `Move` for each job | Not built. A million calls, and the work would end with the command |
| The drained zone's leader asks its peers | Not built. It needs a second plan in a second log, and a way to pass progress back |
| A new field in `StartDrain`'s plan | Unsafe. A zone of 0.3.1 would ignore the field, and drain everything |
| **A new call, which starts an ordinary drain in each holder** | Chosen. Pace, pause, policy, elections and the list of jobs left all work as they do for any drain |

The holder decides from its own records: the Seal that began the job's stay must be that zone's, and carry that drain's id. So a zone can ask back only what it gave.
It can ask at any later time, and for a move by name too, by giving its request id. The holder's `leave` rule is the defence against that.

The holder reads each job's Seal from its archive, in two counts and again as it moves the job. On four busy cores, 30,000 small jobs were drained in 7.3 s, and the undo command took 7.9 s. [A million](a-million-jobs.md) came back in 184 s.

## Knowing that a silent zone is empty

| Option | Verdict |
| --- | --- |
| Closed means stopped | Wrong. A closed zone may still hold jobs |
| The sink counts each zone's jobs | Not built. It would add work to every move at the sink |
| **The zone advertises that it is emptied** | Chosen. Peers log adverts, so it outlasts their elections |

`custody drain` waits up to 10 s for the peers to hear it, since the operator may stop the zone next.
One hole is left. A zone may be reopened and given new jobs while it is cut off from every peer, and then die. It then still shows as stopped.
