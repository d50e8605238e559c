# A change dies with its caller's timeout

## The problem

An operator whose command times out looks at the state, and acts on what they see. Until 0.4.1 the call could [take effect after that](bugs/late-retire-outlives-its-caller.md), at any time.
The tester's case was a packet that the kernel sent again. Reading each handler showed that the commoner case needs no lost packet: the call arrives in time, and waits at the leader while the sink or a destination is away.

## The rule

A leader begins no change once its caller has stopped waiting.

`Answer` carries the expiry, and `Answer.attempt` checks it. Every step that follows a wait already ran through `attempt`, since any may be refused. So one check covers all 26 kinds of change.
Three handlers keep lines of their own, and check as a call leaves the line: creates, instructions and moves.

- Copies that have joined one call keep it alive until the last of them expires.
- A call also expires when its stream ends. A client that has only dialled again repeats it, and a command that was killed does not.
- An expired move stays in its line, and is dropped only when it would start. So a caller that repeats with short timeouts keeps its place, and its patience still ends.
- An expiry is not logged as the move's outcome. If it were, a program with a deadline of 5 s and a patience of two minutes would hear `GAVE_UP` after 5 s.
- The answer is `DEADLINE_EXCEEDED`, and not a refusal that says "nothing changed". An instruction may have been sent once already.
- A zone now holds instructions while the sink is silent. It used to write them to the dead stream, which delivered them at the heal.

## Options

| Option | Result |
| --- | --- |
| A change names what it read | It does not fix this. The late `RetireJob` did name its epoch, and a look changes no version. It stops only a copy that comes after another change |
| A look fences every older call of the same caller | It needs nothing from clients. But the console shares the operator's certificate and reads all the time, so every change would be [doubted for ever](bugs/live-client-doubted-for-ever.md) |
| A timeout that counts from arrival, as gRPC's does | A call that was held up looks new |
| A deadline by the wall clock | Operators' laptops are not kept in time with the servers. A fast one brings the bug back, and a slow one can change nothing |
| **A deadline by the stream's clock** | Chosen for sessions. The client counts on from a reading that it has heard, so the leader's deadline is earlier than its own by the reading's delay |
| Doubt a unary call whose connection is older than its timeout | Exact, but each connection would end once a timeout. A deadline shorter than a handshake would never pass |
| **Ping before a unary change that may be old** | Chosen for unary gRPC. The caller's cancel is ahead of its answer to the ping. It needs nothing from programs, and costs a round trip about once in 10 s of steady calls |
| **Ask again after 10 s of silence** | Chosen for HTTP/1.1, which has no ping and states no timeout. Programs already follow that 307. With 2 s, a client whose key is on a slow token could never finish its handshake in time |

The deadlines are in `Requests`, beside the calls. Inside `Request`, a leader of 0.4.1 would keep the unknown field, and no longer see two copies as one call.

## Wrong guesses

- I expected to delete `AnsweredCalls`, `RerunCalls` and `ClientStreams`. They stay. A client dials again after a second, so a repeat is usually answered long before the first copy expires, and a killed command leaves a call that has not expired either.
- The first draft needed no readings, and counted from the stream's acceptance for ever. At 100 ppm that is 8.6 s wrong after a day. So the client asks every 5 s.

## What is left

- A change that is already on its way into the log is finished. A read does not wait for it, so under overload a look can be ahead of it by the log's backlog.
- An instruction that the zone sent in the 1.5 s before it noticed a cut can still arrive at the heal. Closing that needs a deadline by the sink's clock.
- A unary caller can give up while its answer to the ping is on its way. That is bounded by 2 s.
- A session that sets no `expires_ms`, such as one of 0.4.1's Java client, is as it was.
- A leader's clock stands still while its machine is suspended. If the whole site is, its calls live that much longer.
