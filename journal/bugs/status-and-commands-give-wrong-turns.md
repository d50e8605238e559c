# `status` and commands give wrong turns

**Found by** two new operators and the tester of the limits (all models), on real processes of 0.5.0.

| How it showed | Fix | Test |
| --- | --- | --- |
| `status` passed on a zone that was back after a takeover, while it still counted every job | The zone says that it has yet to let go | `TakeoverTest.aZoneSaysThatItHasYet…` |
| During a big restart, `status` said that no worker had the kind or the room | It says that the jobs are being given out | `HealthTest.aZoneThatIsStillAtWork…` |
| A Takeover did not say who had ordered it | It does, from format 8 | The same `TakeoverTest` |
| For an operator of one zone, `code accept`, `job upgrade` and `job pause --label` failed at the others | They act in that operator's zones, and say what they leave out | `UnknownAnswersTest.anOperatorOfOneZone…` |
| A paced `job upgrade` failed on jobs that had ended meanwhile | They count as ended | The same |
| `drain undo` did not say what had become of the other jobs | It counts those that ended or had come back | None |
| After bad jobs were mended, `status` still blamed a worker's jars | It names both causes, and when the warning ends. The zone cannot tell them apart | None |
| The `ledger recover` that `status` gives lacked `--accept-risk` | It has it | None |
| `custody down` left replicas that were started by hand, and did not say so | It says so | None |
| With `-XX:+UseSerialGC` alone, the sink exited with "Unable to use AOT cache" | Without G1, the launcher only caps the young generation | `StartUpCacheIT.theSinkStartsWith…` |
