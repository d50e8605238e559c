# A drain's Seal logs only the state's hash

**Problem.** In a drain, all replicas together wrote 8.4 bytes for each byte of state. The sender's three wrote 3.6 of those, for states that they erased a second later. A sick zone's disk was therefore on the path of its own evacuation.

**Design.** The rule is R18 in [the protocol](../docs/protocol.md#the-rules). The sink's receipt already proves the state's hash, and the zone's older state can replay to it. So the newer state is data that can be computed again.

| Question | Options | Choice |
| --- | --- | --- |
| Where does the state wait for its verdict? | On the heap: the prototype's leader had eight full collections in a fifth, where it had had two or three. Nowhere: each lost or refused envelope becomes a Return and a replay, just when the receiver is overloaded | In pooled pages off the heap. That costs one copy, about 0.2 ns a byte |
| What does an Abort return? | The prototype replayed. A tightened policy or a cancel would then fail any job whose replay is faulty | The leader logs the state first, so only a change of leader makes jobs replay |
| In which of the log's lines does that state go? | The ordered line would hold up every other command behind as much as 128 MiB. Putting the settlement in the bulk line too would let a takeover or a restore overtake it | The state goes in the bulk line, and the verdicts are judged afresh once it is applied |
| What bounds the memory? | Stopping the drain would let one cut link stall the others | Past 128 MiB the drain logs its states, as before |
| Which states? | Small ones gained nothing in the prototype, and are 70% of the jobs | Those of 4 KiB or more, which are 95% of the mix's bytes |

## What assumed that a Seal's hash is its stay's

| Place | Finding |
| --- | --- |
| T12, a move to a standby that has a copy | It compared the copy with the stay, so it would have sent no state, and lost a round trip. Fixed, with a planted bug |
| T13, the copy that a sender keeps | It is the stay's state, under its own step and hash, which the ledger or the Create proves. It is now up to 100 steps older |
| `code drop` | It goes by the holder's stored step, and by its standby's copy. Until a new holder has made its copy, a takeover may use an older one, and fail the job if that needs a version whose jar is gone. That was already so for the copy at the sender's standby |
| Z4, a recovery | It reads only the stay, and reclaims forgotten Seals with no state. No change |
| S7, steps reported to a recovered sink | The zone reads each Seal's own step. It no longer knows that step's due time, which the receiver does |
| R5, an early start | Only an Admit starts early, and it has the newer state |
| A drain's count of bytes | It would have counted the older state. The transfer's row now has the size |

Half of the simulator's jobs now have states of 4 KiB, live jobs and versions included. Its seeds must reach both a lost state and one that is stored after an Abort.

## Measurements

The prototype, on d0b71365, took the sender's writes from 3.6 bytes a byte to 0.6, and its three replicas' CPU from 30 to 34 ns a byte to 20 or 21.
