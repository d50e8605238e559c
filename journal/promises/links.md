# Promises about links and time

| The two statements | What holds now | Test or proof |
| --- | --- | --- |
| A stalled move settles within 30 s of the heal, or only if both zones and the sink are working | The second is what a heal means. Only the receiver can decide a transfer, and only the sink can fence the old epoch, so while either is down a fault is still in the way. The 30 s count from the end of the last such fault, and a restart's own time counts against them | `SettlementChecks.checkStall`. To settle without the receiver is `reclaim-on-timeout.patch`, and without the sink `done-before-fence.patch`. Both break a promise |
| The same, or it is missed when forty zones share one machine | That was [a bug](../bugs/busy-zones-copy-their-advances.md) | [K20](../bugs/K20.md#on-real-processes) has the runs |
| p99 is under 500 ms on healthy links, or only with round trips of up to 340 ms, loss of up to 3%, UDP, and cores to spare, and without a big state's time on the link | The conditions stay, as what "healthy" means. A handoff needs a round trip and its state's bytes, so some such bound must exist. Without UDP one lost packet costs a second round trip, which 500 ms has no room for | [performance.md](../../docs/performance.md) |
| Handoff runs from the request to "done", or the promise leaves out the state's time on the link | Handoff is always measured whole. The figures that meet the promise include states of up to 256 KiB | The same |
| The promise holds, or it and several goals for speed are missed on one machine | They are missed. The faults behind those misses are fixed, and the rest is a matter of speed | [K21](../bugs/K21.md) |
| No ended epoch pays, or the last outside check said that one had | The first. The check dated payments by skewed clocks | [K27](../bugs/K27.md) |
