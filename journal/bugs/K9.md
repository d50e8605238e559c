# K9: dates that a liar chooses

**Found by** reading this journal (a model). Both parts need a majority of a zone's signing keys in bad hands. Neither can be fixed, by the arguments below, which a second reader (a model) went through again.

## Hiding a Seal from `departures`

A zone can put a Seal that is dated in a period far from that period's other leaves, and leave it out of its index. Reading the whole tree would find it, and `departures` with no period does that.
But reading it all for every period gains nothing. The same zone can as well date the Seal outside the period, and then every honest reader leaves it out. No other site can contradict the date: clocks decide nothing, and a Seal may wait any time for its verdict.

## Backdated records under a retired key

An old export must still verify after a rotation, offline, against the federation file alone. A forgery by the retired keys, dated before their retirement, has the same signers and the same form as such an export, so no verifier can accept one and refuse the other.
Publishing the tree's last root with the retirement would not help, since an export made earlier has no proof that leads to that root.

A list of all that the roster signed would, but it grows with the zone's history, and a description has 64 KiB.

The two cures that exist give up one of those conditions. `--revoke` refuses the old exports too, and `verify --ask-sink` is not offline.
`ExportIT.aRecordBackdatedUnderRetiredKeysPassesOnlyOfflineAndUntilTheyAreRevoked` shows the forgery and both cures.

The second reader found one thing to do. A rotation left the retired key's file beside the new one, so whoever stole a disk had both, and the manual spoke of revoking only one. Replicas now [delete retired keys](retired-keys-stay-on-disk.md), and the manual says to revoke all that a thief may have.
