# The last changes to the protocol before 0.4.0

A tester (a model) who wrote none of them tried these changes. The real processes ran at 12a47ae7, on two crowded cores.

## On real processes

| Trial | Result |
| --- | --- |
| `status ZONE` while the sink waits, and while it is halted | It blames the sink, and no worker |
| `status ZONE` while a job catches up after that wait | It says that the job is catching up, from about 3 s after the sink resumes. A job that had been paused was not tried |
| The runbook's "The sink is waiting", with a zone that is down | It works as written. The rows on the log and the database were not tried |
| The runbook's "A site waits after a restart", steps 1 to 3 | They work. "Repeat it" could mean the same replica, which does nothing, so that is reworded. All 915 steps were paid once |
| A zone is restored and recovered, and the sink is then lost and recovered | **[A job never paid again](../bugs/recovery-skips-a-restored-zones-records.md).** After the fix, all four jobs paid, a reader got each step once, and the audit passed |

After the first of two vouches, `status` also says "Check the links between them". Its next lines give the true cause. That is left as it is.

## With simulator scripts

A record that a restored zone forgot can be lost with the sink. [No money moved twice, but a job could stop for good](../bugs/forgotten-record-is-lost-with-the-sink.md). A zone's recovery now waits for the off-site log.
That wait was not tried on real processes. The zone repeats its questions meanwhile, and the sink keeps them all, up to the 16 MiB that one site's waiting calls may take.

## By reading only

No fault was found in these.

| Commits | What was looked for |
| --- | --- |
| 0d1167fc | A repeat that now hears another outcome. A refusal that drops a record which the sink still needs |
| 8c20e5b0 | A recovery that offers the same records for ever |
| 89d02965, 12a47ae7 | A zone that acts on a job while its Takeover is pending. The receiver, the sender and the taker each still check that |
| f15c16db | A deferred Start that neither queue tries again |
| b3720304, ad6a8633, ac5e47ea | A probe of a closed connection, and a limit that applies to the wrong stream |
| c45b4348 | An undo that takes a job which another move brought |
