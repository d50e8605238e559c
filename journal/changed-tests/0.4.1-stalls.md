# Tests changed with the fixes to placement and to who leads

## `IllLeaderTest`: the two stories of a second cut

`aSecondCutLeavesTheLeadWithNoReplicaWhoseFirstOneLasts` and `norOnceThatReplicaHasForgottenItsCut` share one story. One replica is down, the first has lost z01's workers for good, and the second twice loses z02's for a while.

**What was wrong.** The story allowed three elections in all. So it required the second replica to lead through the whole second cut, of up to 60 s, though the first heard z02's workers.
Had the first replica's cut healed meanwhile, every replica would have seen just the same, since these workers keep no standbys. The test thus demanded [the bug](../bugs/healed-cuts-block-handover.md) in that case.

| | Before | Now |
| --- | --- | --- |
| Who hears whom | Set by hand at each stage | Follows from the cuts and from who leads, at each tick |
| The sound replica leads | 30 s after the heal | 11 s after it, and there is no election in the next 30 s |
| Workers go unheard | For any time | For at most 11 s at a stretch |
| Elections while only the first cut lasts | Not checked apart | Exactly one |
| Elections while both cuts last | Two in all | **Looser:** one in 10 s, and two more for each cut |

The lengths of the cuts are the same. All three cases fail on the code before the fix.

## `WorkerRanksTest`: no job is sacrificed

A drain used to stop one job on a broken worker, and [now stops none](../bugs/drain-fills-an-untried-broken-worker.md). Each change is stricter.

| Test | Before | Now |
| --- | --- | --- |
| `withNoOtherZoneItTriesOneJob…` | 20 of 21 jobs are left | 21, and still 20 with a worker that cannot rehearse |
| `noNewLeaderOrOtherZoneTriesASecond` | One job arrives | None |
| `aDrainStopsOnlyOneJob…`, a known bug | One job arrives | `aDrainStopsNoJob…`: none, under five faults |
| `norDoesOneWhoseWorkerHasDied`, a known bug | One bad job | `norDoThoseWhoseWorkerHasDied…`: also 200, and also not yet due |
| `aWorkerThatListsAKindUntilAStepIsPaid…` | Imitates 0.4.0's list | Also imitates its lack of rehearsals |

## The script returned-jobs-find-their-room-taken

**What was wrong.** Its set-up needs 1,500 jobs of 8 KiB, which is 12 MB, to be sealed towards a cut link. Since [a later fix](../bugs/move-file-stops-jobs-on-a-narrow-link.md), a zone starts no batch of small states past 2 MiB. That is nine batches of 31 such jobs, or just the 279 that it got.
The limit is right: a cut link cannot be told from a narrow one, on which 12 MB would stop jobs for longer than promise 4 allows.

Accepting 279 would test nothing. They take 2% of the room, and other zones are never offered the last 10%.

**The replacement,** returned-jobs-find-their-room-taken-2, has the same story, waits and verdict. Only its sizes differ.

| | Before | Now |
| --- | --- | --- |
| The worker's heap, 85% full | 160 MiB | 96 MiB |
| Moved towards the cut | 2,000 of 8 KiB | 7,000 of 16 B, and 420 of 9,000 B |
| Their share of the room | 16% | 16% |
| Must be sealed | 1,500 | All |

It fails on 0.4.0, where 694 jobs run nowhere. On 006ff52c it passes, and with the fix taken out of that commit 1,930 run nowhere. Each ran once.

That script was lost, and has been written again from this account. The new one fails on 0.4.0, where 3,580 jobs run nowhere, and passes now. This is its difference from the original.

```diff
@@ -3,2 +3,2 @@
-Trigger: z01's worker is 85% full. The link to z02 is cut just as 2,000 of z01's jobs are moved there, so they stay sealed. z02 is closed during the cut, and z03 is drained into z01.
-The link heals after about 20 s, and the 2,000 jobs are returned.
+Trigger: z01's worker is 85% full. The link to z02 is cut just as 7,420 of z01's jobs are moved there, so they stay sealed. z02 is closed during the cut, and z03 is drained into z01.
+The link heals after about 20 s, and those jobs are returned.
@@ -15,2 +15,2 @@
-def fill(zone, prefix, count):
-    state = base64.b64encode(b'\1' + struct.pack('>Q', 20_000)[1:] + os.urandom(8184)).decode()
+def fill(zone, prefix, count, size=8192):
+    state = base64.b64encode(b'\1' + struct.pack('>Q', 20_000)[1:] + os.urandom(size - 8)).decode()
@@ -25 +25 @@
-    usual = ENV['CUSTODY_JAVA_OPTS']; ENV['CUSTODY_JAVA_OPTS'] += ' -Xmx160m'; worker('z01'); ENV['CUSTODY_JAVA_OPTS'] = usual
+    usual = ENV['CUSTODY_JAVA_OPTS']; ENV['CUSTODY_JAVA_OPTS'] += ' -Xmx96m'; worker('z01'); ENV['CUSTODY_JAVA_OPTS'] = usual
@@ -27 +27,3 @@
-    own = int(info()['workers'][0]['room_bytes']) * 85 // 100 // 9216; fill('z01', 'own', own); fill('z03', 'other', 3000)
+    rest = (int(info()['workers'][0]['room_bytes']) * 85 // 100 - 7000 * 1040 - 420 * 10024) // 9216; own = rest + 7420
+    fill('z01', 'tiny', 7000, 16); fill('z01', 'big', 420, 9000); fill('z01', 'own', rest); fill('z03', 'other', 3000)
+    moved = [f'tiny{n}' for n in range(7000)] + [f'big{n}' for n in range(420)]
@@ -30,2 +32,2 @@
-    answers = [later(batch, 'z01', 'move', [{'job': f'own{n}', 'to': 'z02', 'epoch': 1, 'request_id': 'm', 'patience_ms': 3000} for n in range(at, at + 500)]) for at in range(0, 2000, 500)]
-    time.sleep(4); sealed = int(info()['unsettled']); say(f'{sealed} of {own} jobs are sealed'); assert sealed >= 1500
+    answers = [later(batch, 'z01', 'move', [{'job': name, 'to': 'z02', 'epoch': 1, 'request_id': 'm', 'patience_ms': 3000} for name in moved[at:at + 500]]) for at in range(0, len(moved), 500)]
+    time.sleep(4); sealed = int(info()['unsettled']); say(f'{sealed} of {own} jobs are sealed'); assert sealed == len(moved)
```
