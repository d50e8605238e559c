# The check of release 0.5.0

A tester (a model) who had written none of the product recorded what clients sent and heard while real processes failed, and checked each record against the promises. [`lab/promises/history`](../../lab/promises/history/README.md) has the client and the checks.

The first three records kept every promise that they can decide.
