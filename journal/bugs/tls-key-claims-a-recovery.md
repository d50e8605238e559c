# tls-key-claims-a-recovery

**Found by** a second reader of rule Z5 (a model). No release had it.

**How it showed.** A shard lets a zone's retired keys count while the zone is being recovered. That claim rested on a replica's TLS key and the public text of the zone's roster. So a thief of that key could make it for a sound zone. With a majority of the retired keys and another zone's help, the thief could then forge that zone's records.

**Fix.** The zone's present keys now [sign the claim](../recovery-claims.md). `RetiredKeysTest.norDoesItPutTheZoneInRecovery` failed before.

**An earlier half.** The thief needed no second zone. It brought a verdict of the zone on its own move, and the shard believed that verdict's ancestors before it judged the verdict.
Now a verdict under retired keys counts only if another zone brings it. It vouches for no earlier record, since its sender signs the Seal with present keys. `RetiredKeysTest.aReplicasTlsKeyIsNoSecondZone` failed before.
