# halted-sink-names-wrong-holder

**Found by** the tester of keys and evidence (a model).

**How it showed.** With a restored sink that had halted, `lineage where`, `lineage show` and `verify --ask-sink` named the old holder, with exit 0.

**Cause.** A halted shard can be read, and its heads did not say that it had halted.

**Fix.** `GetHeads` says so, and those commands then exit 3.

**Test.** `AuditorTest.aHaltedSinkIsNoWitness` and `RestoredSinkIT`.

**Cost.** No lineage of a halted shard's jobs can be shown or exported.

**Leads that went with it.** A job that a zone had begun to create was "unknown: check its id", and is now incomplete (`AuditorTest`).
Any site's auditor could make the sink page by showing it a made-up mark. Only that auditor now hears of it (`MarkDeskTest`).
