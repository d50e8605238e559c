# Stolen keys forge history

**Open.** Found by a reader of the project's own records (a model). Each part needs a theft. None is fixed, and this file says why.

## The log

A thief of one replica's TLS key is a member of that site. Raft believes any member that says it leads a newer term, so the thief can get an entry committed. `LyingMemberTest` shows that.

No protocol can fix that for a site of three. To agree despite one member that lies, while messages may be late, takes four members (Dwork, Lynch and Stockmeyer, 1988). Otherwise the liar can tell each honest replica a different story, and neither can wait for the other, which may be dead.

Smaller steps do not help. With signed votes the thief would have to win an election, and one honest vote is enough for that. Signing every command with its caller's key leaves those that a leader makes by itself.

## Exports

One replica of the sink signs an export's confirmation. With that key and a zone's revoked keys, a thief can forge records that verify with a mark. `ExportIT.rejectWhatRevokedKeys…` shows that.

| Option | Result |
| --- | --- |
| Sign the mark | The thief has the key that would sign it. Someone with no key gains nothing by adding it: the export must be confirmed, so its records are the true ones |
| Refuse records under revoked keys, as 0.4.1 did | That brings back [three bugs](../revoked-keys.md), in which true lineages never verify again |
| A majority of the sink's replicas signs | Not built. It would stop a thief who has the key and cannot reach the sink. One who can reach it may write its log, as above, and honest replicas then sign the forgery. It needs followers that answer calls, and an export format that released verifiers reject |

Only the last is left to try.

## Retired keys

While a zone is being recovered or is declared lost, the sink takes other zones' copies of its records under retired keys. Those may be the only copies of true records.

A thief with those keys makes the very bytes that the zone would have made. Only the zone could tell them apart, and it has forgotten or is gone. So any rule takes both or neither. `LastCopiesTest` makes its "true" record with the simulator's forger, which shows that.
Taking neither would undo moves that were done. So the operator chooses, by revoking the keys. [K9](K9.md) has the same argument for backdated exports.
