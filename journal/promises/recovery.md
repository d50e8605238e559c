# Recovering the sink: what a tester tried

The tester was a model. Each story ran once on real processes, with the off-site storage taken away before the shard was killed.

| Story | Result |
| --- | --- |
| Live jobs lose steps | [Broke, and is fixed](../bugs/recovery-guesses-what-live-steps-saw.md) |
| A pause, a resume, a move and a create are not shipped | Each held. The audit and `check-backup` passed afterwards |
| One of two shards is lost, with a takeover before and another after | Each step of 24 plain jobs was paid or listed once, with no gap. Every row that had been read before was still there |
| The claim is killed once it has made its file, and again while it makes the directories | The third run went through, with replicas 7 to 9 |
| The watching command is stopped, and all new replicas are killed in mid-recovery | It went on after a restart |
| A pause is not shipped, and its zone is lost too | [The pause is lost](../bugs/pause-is-lost-with-sink-and-zone.md) |

While the storage is away, `job send` says that the job "is not running, or its zone or the sink does not answer". It does not name the storage.

Not tried: S3, a database, damaged or trimmed backups, and the Node worker.
