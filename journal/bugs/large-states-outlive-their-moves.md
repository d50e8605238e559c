# Dead states took a leader past 1 GiB

**Found** by `MemoryIT`, at 1,293 MiB. It came with [the TCP carrier](../tcp-carrier.md), and the test had passed once with that. Fixed, and never released.

**Cause.** A state of 4 MiB bypasses G1's young generation. Over UDP, its packets filled that generation, so collections were frequent. Over TCP they were seconds apart.
`LoggedBytes` refers weakly to each logged array, and G1 treats a young reference as strong. It stayed young for up to 15 collections, so marking freed almost nothing. We infer this from the experiments below: a heap dump had only 124 MB, when the process had 837 MiB.

| Change, each with those above unless it says otherwise | The leader's peak heap, MiB | The test |
| --- | --- | --- |
| None | 1,143, 1,156 | Failed, both |
| The heap's earlier flags, alone | 945 | Failed |
| `HeapSize` collects when the heap has grown with no collection | 871, 882 | Failed, all 6 |
| A window of 64 MiB for each route, and not an eighth of the heap | 850 to 890 | Failed, all 3 |
| 64 MiB on the way to a receiver's log; a worker's mark is copied out of its report | 874 to 1,010 | Failed, all 3 |
| A message from TCP is copied once, and not twice | 528 to 832 | Failed, 1 of 6 |
| **`-XX:MaxTenuringThreshold=2`** | 416 to 533 | Passed, all 6 |
| All but the two limits of 64 MiB | 323 to 393 on four cores; 698 and 746 on eight | Passed, all 6 |

All of them ship. **What they cost is not measured:** earlier promotion may slow a drain of small jobs, and the window limits one route of 340 ms to about 1 Gbit/s.

**Wrong guesses.** We blamed the new heap flags, then the larger windows, and then a leak, since the heap after marking grew steadily.
