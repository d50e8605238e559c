# Joining the zone's side

This covers `core`'s `zone`, `term`, `leader`, `peers`, `queries` and `restore`, and `keys`. "0.4.1" is the release, and "the branch" is the work on takeovers and recovery. The labels are those of the review that came before the join.

## Choices between the two

| Subject | Kept | Why |
| --- | --- | --- |
| Cold zones | 0.4.1's `RestoreCheck` | It waits for peers and believes tags. The branch's "first roster" is covered by those |
| Retiring on a cold zone | 0.4.1's wait, and not the branch's refusal | The released tests expect it |
| `shards_not_paying`, slow tokens, ending an alarm | 0.4.1's | Each was the same fix twice |
| A restored receiver aborts a move that it had admitted | 0.4.1's: the sender asks the sink, and closes the move as done | On the branch the sender kept a disputed state, which a recovery could start from. Now that job needs a standby copy, like any other that arrived after the backup |

## Format 7 (C1)

Each gate of the branch names a feature of format 7, and `CHECKED_ABSENCES` has a letter of its own (`KeysTest`). `OldFormatSimulationTest` replays the logs of formats 4 and 6 on 0.4.1's jars, and compares the rows.
It found that a shard counted a declared loss as a decision only from format 7.

That test sees only what this build's leaders log. A leader of 0.4.1 logs unknown fields as they came. Two would have made replicas differ: a finalized peer's standby note, and `to_standbys` in a drain's plan (`EarlierLeaderTest`).

## Recovery against forced keys (C4)

A recovery needs new keys, and 0.4.1 gives a restored zone those only by force. The old keys then stay believed, and in force at the sink, until every peer has caught up. So the zone was "restored again" as soon as it had recovered.

- The zone believes no keys from before its recovery.
- **Options:** begin only once every peer has caught up, or let the shards retire the keys at once. The first makes one silent zone block every recovery. We chose the second, since Z5 covers the peers' copies during the search. Each shard now says which roster it has adopted, and the search waits for that (`aSilentPeerNeitherHoldsItUp…`).
- A restore that was logged before format 7 needs new keys too (`aRestoreFromBeforeThat…`). One that was noted at format 4 came back with each new leader (`aRestoreThatWasNotedAtFormat4…`).
- A forgotten advert's version can be ahead of the clock, since two changes in one millisecond make it jump. Peers then ignored the recovered zone's advert, and raised an alarm. A later recovery now outranks any version. `RecoveredZoneIT` found that, after I had judged it too rare to fix (`andLearnOfTheRecovery…`).
- The branch has the operator correct the policy before the recovery, and 0.4.1 refuses a policy on a backup. The zone takes one once it has new keys, since its original disks are then given up.

**Wrong guess.** The adopted roster first went in `LastSeen`. Scripts hide that message from a zone to keep a restore unnoticed, and so the recovery never began.

## Retired keys (C5)

The branch let retired keys count for any zone that said it was restored. But a thief of those keys and a replica's data can make a zone believe that, and could then take its jobs. `RotationTest.aSnapshotKeepsAJobWhoseSealItForgot…` showed the job leaving.
So a zone asks for that rule only while its operator's recovery is searching.

The branch also took any peer's reclaim under any roster. Now only a Seal that the leader read at the sink, for an absent sender, may have an older one (`TakeoverTest.aPeerCannotReclaim…`, `evenIfTheSenderHasChangedItsKeys…`).
Revoked keys count in neither case. The cost is that a recovery cannot reclaim a Seal under such keys. It no longer waits for that for ever (`aRecoveryEndsWithoutSigningAgain…`).

A model that did not write the sink's half, `OfferedRecords` and `SinkLeader.noteRestored`, read it and found no fault. The record that cites a retired one need not be valid itself. So in those two cases a lying zone and a thief can forge any record, and the manual says so.

## A recovered shard has lost its log's tail (S9)

All are in `RecoveredSinkTest`.

| What the tail had | Rule | Test |
| --- | --- | --- |
| The branch that overruled one of this zone's | The zone notes overruled leaves, and never offers them | `anAdmitThatTheLostTail…` |
| Aborts that the zone had counted | It counts from 0 after each recovery | `aZoneSignsAgainItsAborts…` |
| A record that a restored zone signed again | Until it is recovered, it calls nothing since its backup confirmed | `aRestoredZoneWouldBring…`, which checks only the message |
| A rotation | The zone owes earlier records until it has brought them all | `aZoneThatChangedKeysInTheLostTail…` |

**Wrong guess.** Leaving out every refused record stops a job whose refused Return is the only way on.

## Smaller ones

- **C7.** A job that arrives as a standby copy is rehearsed on that copy. The state is read only if a rehearsal is needed.
- **C11.** A lost job could not be retired at its epoch, which is how the client asks (`aJobWithNoStateAnywhere…`).
- **C12.** A backup confirmed changes of standbys and code (`MistakenRestoreTest.norItsStandbysOrItsCode`).
- Dropping an overruled job erased a state that had become a standby copy. Reading that copy then threw (`aCopyThatTheyKept…`).
- Zones name a recovering shard as not paying, so that `status` blames no worker (`zonesSayThatARecoveringShard…`).
- A restored zone's advert has no standby note, since a peer that lacked one would log the backup's policy with it. This has no test.

Two known issues are closed: [restored sender](../bugs/restored-senders-aborted-move-hangs.md) and [revoked Abort](../bugs/abort-revoked-before-its-return.md). [Lost records](../bugs/lost-records-are-shown-for-ever.md) now ends with `zone recover`. [Revoked hop](../bugs/forgotten-hop-under-old-keys.md) stays open.
