# drain-jobs-picks-another-zone

**How it showed.** Two zones had a drain named `disks`. After 20 more drains of the first, `drain jobs disks --back` printed the second's undo file, and exited with 0.

**Cause.** The command checked that the id was unique in each zone's list of *recent* drains.

**Fix.** It asks each zone for that drain by its id. The other readers of the short list want only unfinished drains, which it always has.

**Test.** `DrainIT.aDrainsIdIsLookedUpInEveryZoneHoweverOldTheDrainIs`, which failed before the fix.
