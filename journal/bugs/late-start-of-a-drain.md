# late-start-of-a-drain

**Found by** `UplinkTest`, whose sick case was then lengthened until it passed. No release had it.

**How it showed.** Six to eight of a sick drain's first messages were over 300 ms late. A healthy drain filled 23% and 58% of a gigabit uplink in its first two seconds. No answer was wrong.

**Cause.** We had blamed the first rate of 200 Mbit/s, which is over a sick uplink's. But a trace showed the same messages late on a healthy uplink. There were three causes.

1. Four routes divided a first flight of 2 MiB. Each share ran out in the middle of the route's second message, which then waited a round trip for a report.
2. A far route kept the first rate for a round trip, while the near route already knew that the uplink was full.
3. On a healthy uplink, the far routes followed the rate that had arrived, which lags. The near route was also slowed for being ahead of them.

**Fix.** What arrives on any route widens the first flight of the others. A link that has met no limit follows the rate of the link with the newest news. It follows downwards only until its own first news, and to half of the first rate, since the near route may be narrow by itself.

| Simulated, small packets | Before, seed 1 | After |
| --- | --- | --- |
| Sick: big messages over 300 ms late, of about 530 | 8 | 0 or 1, on seeds 1 to 12 |
| Healthy: share of the first two seconds, % | 23, 58 | 52, 89 |
| Healthy: the most that is offered to 1,000 Mbit/s, for 50 ms | 1,170 | 1,420 |
| Healthy: small messages' p99 over 10 s, ms over | 37 | 45 |

The last two rows are the cost. A drain whose routes are all far gains nothing: its routes still share one first flight, and rise by a sixth in each half second.

**Tests.** `UplinkTest`: the sick case at its first length, and `aHealthyDrainFillsItFromItsSecondSecond`. Both failed without the fix.
