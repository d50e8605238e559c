# A busy worker loses its stream

**Mended before 0.5.0.** It cost time, and no answer was wrong.

A leader ends the stream of a caller that leaves 96 MiB of replies unread. It cannot see how much is queued, so it counted all that it had sent since the queue was last empty.
A worker that takes states as fast as it can never empties the queue. In [the first run of the whole estate](../whole-estate.md), three workers lost their streams ten times, up to once in 1.5 s, with "the caller is not reading its replies".

The count now starts again whenever the worker says that it has obeyed a later order. The leader's own windows bound what a worker has not obeyed. `InboundTest` fails without it, and no worker lost its stream in the second run.
It did not make a dead worker's jobs start sooner.
