# lost-checkpoint-blocks-code-drop

**Found by** a review of the design (a model), and shown by a tester (a model), in 0.5.0. Rank 3.

**How it showed.** A zone's leader froze during `job upgrade`. Every job then paid on version 2, but `code drop` said that about 100 of 3,000 still needed version 1.

**Cause.** A worker took a state for stored once it had offered it, and offered the next 100 steps later.

**Fix.** An offer that ends the need for a version asks for the order `stored`, and is repeated every 10 s until that comes.

**Test.** `VersionsTest.andIsOfferedAgainIfTheZoneLosesIt`.

**Cost.** One small order for each upgraded job. A zone of 0.5.0 sends none, so it gets such offers again, within the worker's 2 MiB/s.
