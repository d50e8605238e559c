# readdress-takes-back-a-revocation

**Found by** the tester of the operator's tools (a model).

**How it showed.** An operator backed up the home between `keys rotate-tls` and `keys revoke-old-tls`, which is when the manual says to. After a disaster, `replica readdress` ran on that backup.
The zone's replicas trusted the revoked authority again, and a revoked certificate retired a job. After two runs of `readdress`, every other site stored that description too. `status` was well.

**Cause.** Two things.

1. `Descriptions.revives`, which every site asks, covered signing keys, rosters and replicas' numbers. Authorities were checked only by commands that ask the running site, and `readdress` cannot.
2. TLS trust followed the highest version that a process had seen. Its federation file could have one as high as the logged revocation, or higher.

**Fix.** Every release has put an authority's generation in its name, and a revocation drops all but the newest. So a description has revoked each generation below those that it lists, and nothing new needs storing.
`revives` now says so. `Directory` takes addresses from the newest description, but no authority that any description of that site has revoked.

**Test.** `RevokedAuthorityTest`. All three cases failed without the rule.

**Cost.** None that we know of. The leader checks a description before it logs it, so no entry applies differently.

| Turned down | Why |
| --- | --- |
| A list of revoked authorities in the description | It would miss every revocation that was made before this release |
| Going back to the logged description altogether | It has the old addresses, so the replicas would lose each other |

**Left.** A replica trusts its file until it has read the revocation from its rows or its log. A worker or client that has only the stale file trusts it too. `replica apply` refuses and names the cause, but `status` does not.

**Its tester.** No tester has tried it yet.
