# An old holder's backup reads later instructions

**Open.** Found by a reader of the project's own records (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** A zone is backed up while it holds a live job. The job moves away, and only then gets an instruction. One replica's backup and the sink's off-site log are enough to decrypt that instruction.

**Cause.** `InboxKey` is derived from the job's salt alone. The salt never changes, and goes wherever the job's state goes. The sink keeps the ciphertext for good.

**The attempt.** [A prototype](../patches/inbox-key-for-each-holder.patch) has each receiver draw a new key as it admits a job. The keys travel with the job's state and its copies, and the hashes that detect a repeat stay those of the salt.
It closes the leak in the simulator, and the other 35 tests of `LiveJobTest` pass. But it loses acknowledged instructions in both stories of `OldStatesTest`, which pass without it:

| Story | With the prototype | Could it be mended? |
| --- | --- | --- |
| The receiver is destroyed before its first copy, and its standby takes over from the state that the sender lent | The only key died with the receiver. The job fails for good at that instruction | Yes, if sends wait until the standby has the key. They then fail while the standby is down |
| A job leaves z1, is told something, and comes back. z1 is then restored from a backup of before the move | The backup lacks both later keys. The job fails for good | No, by the argument below |

**Why no key in the zones can fix it.** The manual promises that a recovery starts a job again [from any state of it, however old](../../docs/promises.md#after-a-zone-is-restored). To do that, the job replays every instruction since, wherever it got them.
In the second story z2 has erased what it had of the job, as it must, and may itself be lost. So the recovery has only z1's old backup, and what the sink has, which is all in the off-site log. Those are the very things that the thief has. Whatever lets one open the instructions lets the other.

So a fix needs a secret that the operator has and that is in neither place, or must give up that promise:

| Option | Why not |
| --- | --- |
| Each zone keeps a secret for good, and gives out its stays' keys on request | A restored zone's jobs would then die if any zone that they had visited is lost. That trades a leak for lost instructions |
| Wrap each key for the root keys of all former holders and standbys | Root keys only sign, and may be in hardware. A takeover by consent has no operator to unwrap it |
| Encrypt the off-site log under a key that the sink's operator keeps | It works against a thief of the storage, and not against the sink. Encrypted storage does the same, and [the manual](../../docs/security.md) asks for that |

**Test.** `LiveJobTest.anOldHoldersKeyOpensNoLaterInstruction` is marked as a known bug. `OldStatesTest` has what a fix must keep.
