# busy-sink-answers-only-stale-reads

**Found by** the same run as [drain-to-standbys-stalls-payments](drain-to-standbys-stalls-payments.md). It was never released.

**How it showed.** While the sink was overloaded, no zone made a standby copy for 223 s. Each standby said that it could not reach the sink.

**Cause,** by reading. A standby looks each copy's job up at the sink, and gives up after 5 s. The holder then sends the copy again. The sink served those reads in order, however old.
Once its backlog passed 5 s, every answer came too late, and the repeats kept the backlog full. A takeover's look-ups wait in the same line.

**Fix.** The sink refuses a zone's look-up that has waited for 3 s, which costs it nearly nothing. So those that it answers are in time.

**Test.** `StaleReadsTest`. The overload was not repeated on real processes.
