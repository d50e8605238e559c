# tls-key-claims-a-recovery

**Found by** a second reader of rule Z5 (a model). No release had it. One half is open.

**Open.** A shard lets a zone's retired keys count while the zone says that it is being recovered. That claim rests on a replica's TLS key and the public text of the zone's roster. So a thief of that key can make it for a sound zone, until the true leader's next probe.
With a majority of the retired keys and another zone's help, the thief can then forge that zone's records. Revoking the retired keys or the certificate ends that.

Any checkpoint would prove nothing, since peers have those. The zone's present keys must sign the claim itself, with something that stops a replay. That is a new kind of signed statement.
`RetiredKeysTest.norDoesItPutTheZoneInRecovery` is expected to fail.

**Fixed.** The thief needed no second zone. It brought a verdict of the zone on its own move, and the shard believed that verdict's ancestors before it judged the verdict.
Now a verdict under retired keys counts only if another zone brings it. It vouches for no earlier record, since its sender signs the Seal with present keys. `RetiredKeysTest.aReplicasTlsKeyIsNoSecondZone` failed before.
