# slow-handshake-is-called-a-cut

**Found by** the outside check, which failed on an overloaded machine. It had killed every process, and 17 JVMs started again on about 1.4 cores. Each site then took over 30 s from listening to having a leader. The replicas logged "it is silent" about siblings that were running.

**Cause,** from those logs and the code. Raft's first dial to a sibling got 10 s. If that passed, `Link` guessed at a cut, and gave each later dial only 2.5 s. A handshake that needed longer was begun again and again, and each attempt took more of the CPU that it lacked.

**Fix.** The far machine's kernel takes a socket even when its process is slow, so a cut can be seen and need not be guessed. A dial that has got through keeps the 10 s. Streams between sites already had that rule.

**Test.** `LinkTest.butOneThatGetsThroughHasTimeForASlowHandshake` fails without the fix.

**Cost.** If a cut begins during a handshake, or a middlebox takes sockets that it cannot pass on, the link may be back up to 10 s after the heal, and not 2.5.

**Left.** In the same run the sink changed leader twice more, once since the leader was "stalled 37% of the time", though its successor shared its cores. A move stalled for 65 s in all. The check's earlier failure, at 31.5 s, may have had these causes, but its logs are gone.

**Its tester.** No tester has tried it yet.

## It failed again

At 83626219, on a machine at a load of over 200, the check stalled a move for 43 s after it had killed every process. Its own proxy was starved too: dials through it timed out, and each site took 25 s to elect a leader.
No leader handed over for a stall. Later, five streams to the sink found gRPC much faster than UDP, so the carrier may have [flooded that proxy](narrow-link-floods-after-a-cut.md). That is not proved.

Two suspects were left unchanged.

- **Handovers among starved replicas** did not recur there, or in [two starved drills](K20.md#every-process-restarts-on-a-starved-machine).
- **A QUIC dial's 10 s** count for each round trip, and not for the whole handshake. An answer that is so late cannot be told from a replica that has restarted, which only a new dial reaches. By then gRPC is being dialled too, with 20 s.
