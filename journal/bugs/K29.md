# K29

**Found by** a reader who listed every promise of the brief and the manual (a model).

**How it showed.** In 30 places the manual promised less than the brief, and in 24 it contradicted itself.

**Cause.** Exceptions were written into promises as runs showed them, each on the page at hand.

**Fix.** All but those below were settled for the stronger promise by a change to the code, unless that was shown to be impossible, or would be a feature and excuses no loss or wrong answer. These pages have a row for each, with its test or proof:
[calls, drains and rules](../promises/requests.md), [write-offs and evidence](../promises/evidence.md), [the sink](../promises/sink.md), [workers](../promises/workers.md), [replicas](../promises/replicas.md) and [links](../promises/links.md).

Two rows about drains were first settled for the narrower statement by choice, and were then [fixed](overlapping-and-cancelled-drains.md).

**Still open.** Steps that compute for ever can hold up their kind ([K17](K17.md)).

**Cost.** It is in the accounts of the fixes. The largest is [the sink's wait](K10.md) after a cold start.
