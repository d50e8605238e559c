# Promises about write-offs and evidence

Where the manual promised less than the brief, or two pages disagreed.

| The two statements | What holds now | Test or proof |
| --- | --- | --- |
| No payment goes out twice; or a lost zone's workers keep paying, and its jobs are made again by hand | Both. Those workers pay each step once, and nothing after the write-off. Its list gives each job's last step and due time | Stopping them sooner would stop a zone's payments whenever its replicas are down, and prevent nothing. Custody cannot make a job again, since its state was lost with the zone. `RunbookIT.twoZonesAreLostForGood` has every loan pay exactly its total |
| The sink rejects every stale write; or it is trusted, its operators write zones off unsigned, and a worker is trusted with its zone's jobs | The promise is about what the sink does, so it rests on the sink. [Only the sink writes a zone off](../deciding-a-write-off.md), and that stops payments but doubles none | A lost zone cannot sign its own write-off. A worker computes the steps, so only a second worker could check it, which would be a feature. It cannot pay a step twice, early or for another zone: `ContainmentTest.aLyingQuorumCannotTakeAnotherZonesJobAtTheSink`, `TrustTest.noCallerOrFileWritesAZoneOff` |
| A done move stays done and no lineage forks; or a zone that lies or is restored can stall its jobs, take a move that it had refused, make "done" wrong, and fork | Only one branch is ever taken or paid. A restored zone says "done", "returned", "retired" or "departed" [of no record that the sink has not taken](../bugs/displaced-seal-hears-done.md), and its drain counts none. A restored receiver can lose a job whose move was done. A liar can still say anything | Whoever has a zone's keys can sign two records, so a fork can only be refused and proved. [A forgotten refusal](../bugs/K6.md) cannot be known. Both need more than the minority that the brief lets fail. `ContainmentTest` |
| A lineage is one verifiable chain; or an export proves neither its end nor that there is no second branch, and a revoked key voids it | Both. `verify` names a holder only with `--ask-sink`, and `audit` finds second branches | A file stays the same when the job moves on or a liar signs elsewhere, so it cannot show either. A thief's records look like the old ones, so revoking must void both, and a new export verifies. `ExportIT.anEndCutOffWithItsHeaderMendedPassesOnlyOffline`, `AuditIT.historyOutlivesItsKeys` |
| Every move has a signed history; or a lost zone takes records with it, and one that is down hides some | No record is lost while a majority of its zone's disks lasts, which is what the brief asks. Beyond that a lineage is incomplete (exit 3), never wrong | The other end of each move keeps a copy. Keeping Creates and Reassigns too [is a feature](../bugs/K7.md). `AuditIT.aZoneThatIsDownMakesItIncompleteAndIsNamed` |
| The same; or dates are a zone's own word, and its root key's thief can forge history | An honest zone's index finds every Seal, however its clock jumps. A lying one [chooses its dates](../bugs/K9.md) | Some key must be the one that verifiers trust. Its thief's history still fails `--ask-sink` and the audit. `AuditIT.departuresNoticeALeafThatIsLeftOut` |
| A lost or stuck transfer ends in an abort that both sides agree on; or one to a dead zone stalls, and one to a lost zone is stranded | It ends once the receiver answers. One that never answers can agree to nothing | The receiver may have stored the Admit, and so the move may be done, before the sink hears of it. Taking the job back would then undo a done move. `WriteOffTest.aTransferToItClosesAsStrandedAndItsStateIsKeptUntilTheJobIsRetired` |
| Only members are accepted; or a replica whose number is higher than all so far is | It is, and a removed one never is | A newcomer serves before other sites can hear of it, and refusing it would cut its site off. Only that site's authority can make its certificate, and could as well make one for a listed number. `TrustTest.aRemovedReplicaIsRefusedAndANewcomerIsNot` |
| A certificate can be revoked; or only with its whole authority | Both. Replacing the authority revokes it, under traffic | A list of single certificates would be a feature. `KeysIT.certificatesRotateAndAStolenOneIsRevoked` |
| A server is authenticated; or workers need not check host names | The first. They check its authority, site and role, which a host name adds nothing to | `TrustTest.nobodyIsServedByARemovedReplica` |
| A certificate that is about to expire is reported; or a worker's or a person's only while it is connected | The second. `custody keys list` gives the dates of those in the site's directory | Certificates are issued offline, so a site knows only those that it is shown. An expired one is refused with its cause, and nothing is lost. `TrustTest.aSiteWarnsOfItsOwnHoldersCertificatesUntilTheyAreRenewed` |
| `status` and the alerts report the same problems; or `status` finds more unfinished changes | The first, by a fix. Each leader gives the versions that it knows, and the alert compares them as `status` does. Only a stale file on the operator's own machine is beyond it | `HttpFrontTest.alertsFireWhenTheyShould`, which failed before the fix. It costs a series for each pair of sites |
| Every connection to a replica is mutual TLS; or `--health` serves plain HTTP | The first, unless an operator opens that port for probes that have no certificate. It gives two probes and nothing else. The page on security now says so | `MonitoringIT.aProbeNeedsNoCertificateAndLearnsNothingElse` |
| Waiting is always safe; or a lost zone's workers keep paying, and a restored sink may pay twice | The first. Those workers pay each step once, and a restored sink [asks before it pays](../bugs/K10.md) | `RunbookIT.twoZonesAreLostForGood`, in which a loan ends during the wait |
| A stranded job's state is kept, and the job is made again from a later one; or no call returns a state | Both. The new state is the operator's to compute, and the runbook now says so | The kept state may be many steps old, and a call that returned it would break the promise of its secrecy. `RunbookIT` makes each loan again from the list alone |
| The page of formats is enough to check an export; or `custody verify` refuses more than it says | The first, by a fix. The page now has every rule for a record and a line's fields, and `verifier-go` applies them | `ExportIT.judgeSignedTextAndHashesByTheSameLimits`, `rejectMalformedLabels` and `rejectAFieldThatNoLineHas` |

A restored receiver can still [admit what it had aborted](../bugs/restored-receiver-admits-what-it-aborted.md). Its sender then says "done", and since 0.4.0 the job pays there.
