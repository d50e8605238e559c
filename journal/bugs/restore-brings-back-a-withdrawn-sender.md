# restore-brings-back-a-withdrawn-sender

**Found by** a tester of the known limits (a model), on real processes. Rank 1.

**How it showed.** A zone was restored from before a sender's withdrawal. It found that out, went on paying the sender's instructions, and refused to withdraw it again.

**Cause.** A grant was honoured whatever the zone knew about its own disks.

**Fix.** After a cold start a zone honours no sender until it has compared with the sink. Once it knows of a restore it honours none, and logs the withdrawal of every grant, so that its recovery brings none back. The operator allows them again once the zone has new keys. The withdrawals are ordinary commands, so this needs no format, and the original disks still have their own grants.

**Tests.** `SendersTest.aRestoreBringsNoSenderBackEvenOnceTheZoneIsRecovered` and `aZoneThatHasNotComparedSinceItsColdStartHonoursNoSenderYet`.

**Cost.** Sound senders are refused too, from a restore until they are allowed again, and wait up to 3 s after a cold start.

**Turned down.** Refusing only while the zone is restored would bring the sender back at `zone recover`. Taking the grants from the newest advert that a peer has would trust that peer, since an advert's tag covers only its version.

**A withdrawal that no other site has heard.** A zone that was cut off from the withdrawal until its restore cannot find out. But `sender withdraw` had called that withdrawal done. It now waits until every shard has stored the version of the zone's advert, and otherwise exits with 3. That costs about a second. The tests are `SendersTest.aZoneSaysWhoHasYetToHear…` and `UnknownAnswersTest.aChangeThatOnlyItsZoneHas…`.
