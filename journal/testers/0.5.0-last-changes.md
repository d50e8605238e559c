# Reading the last changes

A model read the last changes to the product before the release, and [their tests](../changed-tests/0.5.0-last-reading.md). It found no way in which one loses data, pays early or twice, hangs, or breaks an upgrade from 0.4.1. It ran little, so most of that rests on reading.

## Ran

| Trial | Result |
| --- | --- |
| On real processes, the sink is recovered while its old replicas are frozen, and they then run again | `custody deliver` found the new sink in 4 s, with an old federation file. One run |
| The JVM with the sink's flags, and 400 MiB to 256 GiB of memory | The heap is half of that, up to 4 GiB |
| In the simulator, a drain of 48 MB through 8 MB/s, while every receiver's log stalls | `Throttle` makes it 1.7 to 2.3 times as long. See below. It was [taken out](../slow-receivers.md) later |

| Longest stall | Round trip | Jobs pay every | With `Throttle` | Without |
| --- | --- | --- | --- | --- |
| 200 ms | 40 ms | 10 min | 15.1 s | 6.6 s |
| 800 ms | 40 ms | 10 min | 26.5 s | 11.5 s |
| 800 ms | 340 ms | 10 min | 26.6 s | 16.1 s |
| 200 ms | 340 ms | 5 s | 16.9 s | 8.6 s |
| 800 ms | 340 ms | 5 s | 30.7 s | 16.7 s |

Its floor, 40% of the uplink, binds its cuts and not its rests. So the slowest of these drains used 20%.

## Leads, from reading only

- A client that calls only the sink, and can reach no zone, goes on to dial every zone and keeps trying them all.
- After one failed connection, a deliverer whose only payment gets status 500 gives up its turn once, 30 s later.
- In the chart's 6 GiB, the sink's cache is 1 GiB, and not the 1,280 MiB that hold 6 million jobs.

## Not tried

Any of these changes on real processes beside 0.4.1, or under load. The checker in `lab/promises/history` was not read.
