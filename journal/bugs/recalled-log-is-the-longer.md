# recalled-log-is-the-longer

**Found by** `lab/models/suspension.cc`, once it had [the vouch that recalls a suspended replica](vouch-cannot-revive-site.md), which caused it. It was never released.

**How it showed.** A is gone, C is suspended, and B and C are vouched for. B is elected and sends C its first entry, and a power cut takes that entry from B. C now has the longer log, which suspends it, so it does not campaign, and B cannot win. No vouch helps.

**Fix.** The two vouches also let a suspended replica campaign, among those that are vouched for. As leader it first takes itself back.

**Tests.** `SuspensionTest.itLeadsOnceBothAreVouchedForIfItsLogIsTheLonger`, in which one vouch is still not enough, and `WITHOUT=OwnRecall`.

**Cost.** None.
