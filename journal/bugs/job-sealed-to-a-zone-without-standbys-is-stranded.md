# job-sealed-to-a-zone-without-standbys-is-stranded

**Found by** the tester of lost zones (a model), in 0.5.0.

**How it showed.** A protected job was sealed to a zone that named no standby, just as that was destroyed. The write-off stranded the job, though its sender was sound and had its state.

**Cause.** A sender may take a job back only from an absent zone, and a zone without standbys was never absent.

**Fix.** From format 8, every zone that is declared lost is absent. A sink without an off-site log still has no absences.

**Test.** `LastChanceTest.aSenderTakesItsJobBack…`, which fails without the fix.

**Cost.** A format. The job waits until the zone is declared lost, since `custody takeover` still needs standbys.
