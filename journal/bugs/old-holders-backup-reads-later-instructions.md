# An old holder's backup reads later instructions

**Open.** Found by a reader of the project's own records (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** A zone is backed up while it holds a live job. The job moves away, and only then gets an instruction. One replica's backup and the sink's off-site log are enough to decrypt that instruction.

**Cause.** `InboxKey` is derived from the job's salt alone. The salt never changes, and goes wherever the job's state goes. The sink keeps the ciphertext for good.

**Left to try.** No fix has been tried. Have each new holder draw a new key, and carry the old ones with the state only while instructions under them are unconsumed. The key must come from the receiver's own randomness, since the sender knows all that it sends. Standbys need it before its first use, and the hashes that detect a repeated instruction must stay the same.

**Test.** `LiveJobTest.anOldHoldersKeyOpensNoLaterInstruction` is marked as a known bug.
