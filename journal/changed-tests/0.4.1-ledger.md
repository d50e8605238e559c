# Tests changed for the safe default

No limit or timing was changed. [The rules](../what-a-log-proves.md) changed these set-ups.

| Test | Change | Why |
| --- | --- | --- |
| `PayingSink`, `SinkLeaderTest`, `SinkTerm`, `OnlyMember`, `TestSink`, `Custody.serve`, `SinkBenchmark` | A sink with no log has `offsite=none` | It would serve nothing otherwise. `GateTest` and the seeds cover a sink with no setting |
| `TestSink` | Its first leader on empty rows has both zones excused | Such a shard now asks its zones, and these are only notaries |
| `Calls.answerInquiry` | Its probe tells the zone's time, as a real zone's does | A shard that has lost count [asks its zones](../lost-count.md), and two cases of `PostgresFaultTest` waited for that |
| The outside check | Its sink has a real log | The manual deploys it so |
| `DirectoryStorageTest.theLastFileIsFound…` | `initialize` beside old files throws, where it returned false. The test also requires that no header is made | The error now says what to move |
| `UpgradeIT` | Finalizing gives format 6 | That is this release's |
| `GateTest` | Its shard has format 6 | Its set-up had erased the format, which then read as 4 |
| The seeds | They also replace logs, spoil files, hang the storage, wipe a shard and restore one with no setting. A log must now rebuild if it has any file, and not only if it has a backup | New faults move every seed's dice. Seed 377 then failed with `TRUE_DATES`, a fault of the clocks. It passed with the same dice once that was fixed |

## Later changes, which still need a second reader

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `ShipperTest.norDoesItListWhile…` | It is no longer expected to fail. It follows `next` to the list's last page, and also asks for a head | A page that has a `next` claims no end. It failed in this form before the fix |
| `SharedArchiveTest.norIsTheFirstFile…` | Replaced by `ArchiveTest.norIsTheFirstFile…`, in which the storage was mounted when the shard first served | **It asks for less.** The old one required that no empty directory ever take a first file, which [would break released set-ups](../bugs/archive-dir-not-mounted.md) |
| `JoinedSimulationTest` | Half of its seeds have an off-site log, with faults. True disks are vouched for. It runs 80 seeds, and not 40 | As many seeds as before have no log. With one, both zones are held to starve a check |
| `TwoHistoriesTest.norIfItWasAway…` and `noFalseEntryPasses…` | The false replica may now exit, if its terms are the earlier ones | The leader must still keep its term, and the group its true history. The false log must now be left whole too |
| The seeds' `SinkRestores` | Some restores leave one process running. A restore beside an empty log is also played if a zone knows better | More restores are played, under the same checks |

## The archive's label and lost files

These need a second reader too.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `ArchiveTest.aCrashLeavesNoSpareFile…` and `nothingIsFreedThatTheDatabaseLost…` | They look at the archive's files without its label | A label is now written before the first file. They still crash, or lose the database, just as that file appears |
| `SharedArchiveTest.anArchiveThatHasItsOwnDirectory…` | Its third replica has the archive too | Every replica must now read a label. The assertions are the same |
| `ArchiveIT.aShardThatHasLostAFile…` | The run that reports the loss and goes on to the second shard has no `--accept-lost-files`, and nothing old enough to archive | With the option the loss is no longer reported. The run must say the same, and three more check the option |
| `PayingSink` | A follower that names a log does not also say "none" | No real replica says both. Its `ledger` already had this rule |

## The script restored-sink-spoils-the-true-data

The script needs z02 to have a Reassign that the sink has not seen. It got one by starting z02 cold while the sink was down, but a cold zone now signs nothing until it has heard the sink. In the replacement, z02 keeps running, is cut off, and loses its worker. Its limits and its verdict are unchanged.

On 0.3.1 it fails with "the sink has halted again", and its control passes. On this release both pass.

```diff
@@ -3 +3 @@
-Trigger: z02 has been down since before the sink's backup. The sink is restored by mistake. z02 is the first zone to reach it, and z01 halts it within the 10 s of grace,
+Trigger: z02 has been cut off since before the sink's backup, and gives its job to a new worker. The sink is restored by mistake. z02 is the first zone to reach it, and z01 halts it within the 10 s of grace,
@@ -6,0 +7,14 @@
+import contextlib
+
+
+def isolate(zone):
+    for other in {'sink', 'z01', 'z02'} - {zone}: mute(zone, other); mute(other, zone)
+
+
+@contextlib.contextmanager
+def frozen(zone):
+    """So that nothing of the zone's slips through while the cuts change."""
+    names = [*of(zone), zone + '-w1']
+    for name in names: procs[name].send_signal(signal.SIGSTOP)
+    yield
+    for name in names: procs[name].send_signal(signal.SIGCONT)
@@ -11 +25 @@
-    assert until(lambda: last_step('b'), 30); stop('z02'); time.sleep(1)
+    assert until(lambda: last_step('b'), 30); isolate('z02'); time.sleep(1)
@@ -17,2 +31,5 @@
-    restore('sink'); mute('z01', 'sink'); mute('z01', 'z02')
-    if not CONTROL: start('z02'); assert until(lambda: job('z02', 'b').get('epoch') == '2', 60)  # Its new worker is given the job.
+    restore('sink')
+    with frozen('z01'):
+        if not CONTROL: unmute()
+        mute('z01', 'sink'); mute('z01', 'z02')
+    if not CONTROL: kill('z02-w1'); worker('z02'); assert until(lambda: job('z02', 'b').get('epoch') == '2', 60)  # Its new worker is given the job.
@@ -21 +38,5 @@
-    say('the sink', awaiting()); unmute(); assert until(lambda: call('sink', 'GetSink').get('halted'), 30)
+    say('the sink', awaiting())
+    with frozen('z02'):
+        unmute()
+        if CONTROL: isolate('z02')
+    assert until(lambda: call('sink', 'GetSink').get('halted'), 30)
@@ -23 +44 @@
-    if CONTROL: start('z02')
+    if CONTROL: unmute(); kill('z02-w1'); worker('z02')
```

## The feed behind an accepted loss

`ArchivedFeedTest.aDatabaseThatNeedsALostFileKeepsNoColdShardWaiting` needs a feed that is stuck at a lost file. An accepted loss [no longer stops the feed](../bugs/accepted-loss-stops-the-feed.md), so nobody accepts the loss in that test now. Its assertions stay, and it also requires that nothing is fed.
`anEmptyDatabaseGets…` is no longer expected to fail, and also checks archiving, `status` and the file's return.
