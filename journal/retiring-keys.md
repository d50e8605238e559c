# The sink retires keys only once every zone has brought its copies

The rule is R17 in [the manual](../docs/protocol.md#the-rules).

## The problem

A zone can run on a snapshot and not know it. If it then changes its keys, it truthfully tells the sink that it has brought every record that it has. The sink retires the old keys, while a peer still holds the only copy of a forgotten record. The sink never believes that copy, so the job stops, even in a sound zone.

Three bugs had this cause: [the forgotten hop](bugs/forgotten-hop-under-old-keys.md), [lost records](bugs/lost-records-are-shown-for-ever.md) and [two stuck jobs](bugs/jobs-stuck-after-restores-with-new-keys.md). The code guessed that a plain rotation comes from a sound zone, and waited for the peers only after `--accept-risk`. A snapshot looks exactly like a sound zone.

## Options

| Option | Outcome |
| --- | --- |
| The zone signs lost records again (0.4.1) | It needed four guards against thieves, and four seeds still failed |
| The job waits for `zone recover` | Built with [silent zones](silent-zones.md). Jobs of sound zones stop, and the seeds needed two excuses |
| A zone compares itself with every site just before it rotates | Not built. A snapshot's new checkpoint can displace the proof, and a forced rotation skips the check |
| Wait for the peers for some seconds | Not built. It adds a timer, and keeps the bug for a longer cut |
| Always wait for every peer | **Chosen** |

The last was once built and dropped, since a silent or lying zone can then keep old keys in force. But `keys rotate-signing` already failed while any zone had not heard of the new keys, so such a zone could always do that to the command. Its success still means that the old keys count nowhere. An operator who fears a thief revokes them, and the sink then waits for nobody.

## Before and after

| Count | Before | After |
| --- | --- | --- |
| Kinds of rotation at the sink | Plain, forced, revoking, and in a recovery | Plain, revoking, and in a recovery |
| Excuses in the seeds for calls that stay open | 3 | 1: a move with an end that knows of its restore |
| Timers | 0 | 0 |
| Lines in `Rotations` | 102 | 109 |

## What it costs

While a zone is down, the sink keeps another zone's old keys beside its new ones, and checks a roster's signature for each of that zone's advances. We have not measured that. It was already so after a forced rotation.

## Wrong guesses

- **"`RetiredCopies` can go now."** The model stalled without it. A recovery waits for no peer, and the zone can be restored again before the copies arrive. The stuck records are then the only proof of that restore.
- **"The wait mends both stuck jobs."** The refused Create was then judged, but its copies stayed disputed for ever in the zones that it had reached. A recovery now drops those too.

## Evidence

- Five scripts in `RotationTest` failed before the rule. [The changed tests](changed-tests/0.5.0-retiring-keys.md) are listed apart.
- `lab/models/verdicts.cc` holds in 422,321 states, and needs each of its eight rules.
- We ran the 900 seeds up to 2782 that may restore a zone, with the excuses deleted. Only 1457 failed, as it did before.
