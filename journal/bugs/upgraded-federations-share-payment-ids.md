# Two upgraded federations share payment ids

**Partly fixed, and the rest cannot be.** Found by a reader of the project's own records (a model), and shown on real processes of 0.5.0. Rank 1.

**How it shows.** Two federations each create a job called `rent` on 0.4.1. Each is upgraded and finalized, and both deliver to one bank. They post the same ids, so **the bank makes one payment of two.** Jobs that are created after finalizing have ids of their own.

**Cause.** A payment's id begins with its job's tag, which comes from the hash of the job's Create. The sink keeps no tag for a job that it took before format 7, so `PaymentIds.tag` makes one from the job's name alone.

**Fix.** A shard cannot know who else posts to a bank, so it stops and asks. With such jobs, it begins no delivery until `delivery set --own-endpoint`. The check is in the leader, on both ways to begin, and changes no format.

**What is left.** A delivery that 0.5.0 began goes on, since stopping it would stop every upgraded user's payments. A program that reads the ledger or the database is not checked either.

## Why the ids cannot change

Take a shard whose off-site log has lost its end, and an old job's step that is lost with it. The step is released, or paid as new, and only its id keeps the bank from paying it twice.
What is left of the log cannot show which release ran after it ends. It may have been 0.5.0, which posted that step under the id from the name. So the shard must use that id, for any step after any point of a log of format 7. Two such shards then collide.

| Design | Why not |
| --- | --- |
| A new tag for steps after `finalize` | A log that ends before that entry gives the old id to steps that the bank has under the new one. That pays twice, and in every upgraded federation, not only in those that share a bank |
| The same, with zones as witnesses of the switch | They know that it came, but not at which step of each job. A lost step that nobody reports is paid with no operator to ask |
| A new tag from a fixed date | A lost step is paid again at another time, and 0.5.0 runs past any date |
| New ids only if the shard never had format 7 | This was our first choice, since it covers the script. But 0.5.0 shows ids in `custody payments` and the database before it is finalized, and leaves no trace of having run |
| A header that names the federation | The bank would have to change, and it can already tell two endpoints apart |

**Tests.** `OldRecordsTest.deliveryBeginsOnlyOnce…` fails without the fix. `anOldJobsLaterPayments…` stays a known bug, and shows that an id comes from the name alone.
