# Two jobs stayed stuck after unnoticed restores and changes of keys

**Open.** Each was found by one simulator seed in 28,000. Scripts that were written from their traces did not show them. No step was paid twice.

| Story | Result |
| --- | --- |
| z1 creates a job and moves it to z2, before the sink has heard of it. z1 is restored, gives the id back as unused, and changes its keys | The sink refuses the Create, so the job never pays, and its create is never confirmed. Both zones keep records that wait for the sink, even after z1's recovery. `Repairs.dropIfRefused` drops such a job only while its head is the Create |
| z2 is restored, and aborts a move since it has another branch. It does not tell the sink of such an Abort. It changes its keys, is restored again, and gives a second Abort | The sink's head stays at the Seal, since it does not believe the first Abort, which the sender's Return cites. The job stops in the sound sender. The seed ends before z2's recovery, so that is untried |
