# Archive beside 0.4.0

`ledger archive` first runs while a replica still runs 0.4.0. Its refusal blames a missing file, and not the old release.

The tester of the fixes to the sink (a model) saw it once. The label that e682d31a added causes it.

It can no longer happen, since no replica of this release runs beside one of 0.4.0.
