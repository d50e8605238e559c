# Tester of 0.5.0: the promises, from a record

A model recorded real processes under load and faults. [The check of release 0.5.0](../promises/release-0.5.0.md) has each promise, each run, and what was not tried.

- **Found and fixed:** [`custody takeover` never ended if its zone came back](../bugs/takeover-waits-for-a-zone-that-is-back.md).
- **Read, with no find:** the deliverer's queues and notes, the sink's log of them, and the receiver's side of states that go ahead.
- **A lead with no time:** after a lost sink, most steps in doubt of jobs that move or step quickly have `unknown` effects, since their stored states are past them. An operator must then work them out by hand. The manual says that this can happen, but not that it is the usual case for such jobs.
