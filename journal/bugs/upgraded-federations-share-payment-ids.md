# Two upgraded federations share payment ids

**Open.** Found by a reader of the project's own records (a model), and shown on real processes of 0.5.0. Rank 1.

**How it shows.** Two federations each create a job called `rent` on 0.4.1. Each is upgraded and finalized, and both deliver to one bank. They post the same ids, so **the bank makes one payment of two.** Jobs that are created after finalizing have ids of their own.

**Cause.** A payment's id begins with its job's tag, which comes from the hash of the job's Create. The sink keeps no tag for a job that it took before format 7, so `PaymentIds.tag` makes one from the job's name alone.

**Left to try.** No fix has been tried. Each payment stores its own tag. So an untagged job could get a tag from its Create's hash for its *later* payments only, and no id that a bank has seen would change.
The risk is a sink that is restored from before that switch. It would pay the same steps again under the old ids, which the bank would not recognize. So the switch point must be something that a restore cannot move.

**Test.** `OldRecordsTest.anOldJobsLaterPayments…` is marked as a known bug. It has one federation, and shows that an id comes from the name alone.
