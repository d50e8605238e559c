# fallen-view-stalls-a-write-off

**Found by** the tester of known leads about the sink (a model), on real processes.

**How it showed.** A restore of the sink lost only a zone's joining. A later write-off waited for a zone that was up, until that zone held an election.

**Cause.** A zone took only a view with a higher version than it had, and the restored shard counted through those versions again.

**Fix.** A zone takes the view in the answer to its latest probe, and asks for the whole view on each new stream.

**Test.** `FallenViewTest`.

**Cost.** One view for each new stream.

No tester has tried the fix yet.
