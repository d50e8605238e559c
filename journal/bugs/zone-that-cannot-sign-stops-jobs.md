# zone-that-cannot-sign-stops-jobs

**Found by** the tester of the core (a model), twice. Rank 2. By reading, 0.3.0 has it too.

**How it showed.** A zone had lost two of its three signing keys, as `status` said.

- *As sender.* A drain stopped and sealed all its 200 paying jobs. No Seal could be certified, so none left, and none could be reclaimed. The runbook says that running jobs pay.
- *As receiver.* A drain sealed over 2,000 jobs to it, which then ran nowhere. The next job that only it would admit stayed at the head of the drain's line, so 700 of 1,000 jobs that were bound for a healthy zone were left, with a false reason. With the zone stopped altogether, all was well.

**Cause.** A sender held moves back for a receiver that was silent, and took one that answered pings for able. It never looked at its own signatures. And a drain kept a job at the head of its line whenever a destination was only full, however long it had been.

**Fix.**

| What | How |
| --- | --- |
| A zone knows | It cannot sign once a round has lacked a quorum for 3 s. An idle zone asks for its old root again every 5 s, or it would learn only from its first Seals |
| Nothing is stopped in vain | Moves from or to it wait unsealed, since its pongs say so, and it does not even out its workers. Nor does a zone with no way to the job's shard, which the tester named as a lead and the simulator bore out |
| No destination holds up the others | One that is full and has given no verdict for 3 s, for whatever reason, is passed over as a silent one is (`Route.isStalled`) |

**Tests.** Each of the seven in `StuckZonesTest` failed before its fix.

**What failed.** The first fix had no probe. It passed, since the test changed the leader, who asks for a signature at once. The tester's second find was in a zone that had had nothing to sign.

**The tester of the fix** (a model) reran both scripts with their controls, and tried removed tokens, rotations, one signature a second, a peer on 0.3.0 and a drain of 40,000 over 2 Mbit/s. All held.
It saw a stalled drain's leader use 40 to 54% of a core, against 11 to 32% on 0.3.0, since the jobs that wait are looked at again four times a second. By its reading, small moves that get through could hide a stalled bulk lane from `isStalled`, [and they did](small-moves-hide-a-stuck-backlog.md).

**What no fix can reach.** A key can fail between a Seal and its signature, as a receiver can die just after one. So moves that begin within about 10 s of the loss wait for the keys, sealed.

**Cost.** An idle replica makes one signature every 5 s, which a key that is limited to one a second can make a move wait for. On a machine so busy that signing takes 3 s, moves wait.
