# Patient links

**Problem.** After [two](short-of-cpu.md) [rounds](starved-leaders.md), `bad-day` still collapsed on 20 cores. The zones' UDP threads took 2.7 cores for 100 moves a second, and we did not know what they carried.

**The rule** is in `Patience`. A replica that has been starved of CPU for some seconds waits up to 2.5 times as long before it suspects a link, and makes no spare connections.
