# Many standbys jam the sink's reader after a takeover

**Mended before 0.5.0.** No payment or answer was wrong, but the sink never recovered by itself.

**What happened.** In [the first run of the whole estate](../whole-estate.md), 38 standbys took over a zone's 533,351 jobs in 11 s. From then on `custody status` and `custody takeover` could not count the zone's jobs, and the drill copied heads at under a hundredth of its usual rate.
A job that its standby had no copy of would have waited for good, and so would a write-off.

**The cause.** While a zone is absent, each standby lists the jobs that still wait for it, again and again. The sink has no index by zone, so each list reads all 4 million rows, 50,000 to a page, on one thread.
A page takes about 0.17 s, by our estimate from the thread's CPU in earlier runs. So 38 of them take longer than the 5 s that a zone waits. Each zone asked again, and the sink still read every page that had been given up.
Earlier takeovers had four standbys and a million rows, and never met it.

| Option | Verdict |
| --- | --- |
| A stored index by zone | Every move would write two more rows, for a search that is rare. Only reasoned |
| Only one standby lists | A write-off waits for each standby's own word that it has finished. That is a rule of the protocol |
| Keep the absent zone's ids in memory | Counting late jobs would then read a million rows one at a time. Only reasoned |
| **Refuse a zone's page that has waited 3 s** | Chosen. It ends the feedback, as it already did for `GetHeads` |
| **Remember the runs of 1,000 ids in which no job involves the zone** (`Gaps`) | Chosen. All searches share them. They are forgotten as soon as a job that involves the zone is saved |

We restarted the jammed sink's replicas in turn with both changes. `custody status` then took 1.7 s, and the heads were copied in about a minute. The two changes were not timed apart. In the second run the drill's count ended in time.

**What is left.** If thousands of jobs cannot be taken over and their ids are scattered, there are few gaps. The standbys then keep the reader busy, and other reads wait for up to 3 s each. That was not run.

`HeadPageTest` and `TurnsTest` fail without the changes.
