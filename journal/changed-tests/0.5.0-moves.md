# Tests of moves and drains that the join changed

| Test | Change | Why |
| --- | --- | --- |
| `PaceTest.aBurstOfSmallRequestsDoesNotWait…` | Its burst has 450 states of 4,000 bytes, and had 600. The limit of 90 ms is the same | 0.4.1 seals at most 2 MiB of small states at once, which `RunsTest.aBurstOfSmallStates…` requires. The two tests contradicted each other |
