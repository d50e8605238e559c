# Archive beside 0.4.0

`ledger archive` first runs while a replica still runs 0.4.0. Its refusal blames a missing file, and not the old release.

The tester of the fixes to the sink (a model) saw it once. The label that e682d31a added causes it.

It is open. No fix has landed, and it has no test.
