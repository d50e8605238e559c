# Importing jobs

**Problem.** `job import` of 2 million rows took 179 and 248 s, where a drill created as many through the Java client in 89
and 100 s. Those were different clusters on different numbers of cores, so the command may not have been at fault.

We ran both on one cluster, alternately: 60,000 jobs of 256 B for two zones, with everything on 3 cores of a busy machine. The file
was sorted by zone. The client program alternated between the zones, with 16,384 calls in flight, as a drill has. No worker
ran the jobs. Times include a start without the ahead-of-time cache, and two runs that warmed the cluster (72 and 53 s) are left out.

| Seconds | No link delay | 680 ms from each zone to the sink |
| --- | --- | --- |
| The client | 18.7, 18.2 | 27.4 |
| `job import`, one window of 4,000 | 18.2 | 33.2, 31.7 |
| **`job import`, a window for each zone** | 17.2 | 23.9, 24.8, and one stopped at 60 |

With no delay there is no gap. The command and the client program each used 12 to 14 s of CPU, and the cluster 33 to 38.

With delay the command was at fault. A create waits for the operator's round trip to the zone and the zone's to the sink, which
680 ms stands for. One window then allows 5,900 a second however many zones there are, or 340 s for 2 million. Each zone now has
its own window, whatever the order of the file. The gain here is small because the three cores are the next limit.
At d27f02e, 2 million rows went into 8 zones with workers in 62 and 73 s, on 32 quiet cores. The earlier runs had 8 to 12.

In the run that we stopped, both zones changed leader. We did not find out why, nor whether it would have ended. A later import
of 100,000 ended with every job made, through four changes of leader, two of which we caused with a pause of 4 s.

## Telling rows from titles and notes

**Problem.** A list that had been sorted with its header lost the 20 of 30 rows above it, and exited 0. A row `Total`, a Markdown
fence and psql's `(2 rows)` each became a job and paid. A heading `Label:Region` slipped jobs past a rule on `region`.

| Option | Why not, or why |
| --- | --- |
| Refuse anything above the header | Spreadsheets' titles are common, and 0.2.0 read them |
| Judge a line by its number of cells | A spreadsheet pads a title with separators, and a one-column list has none |
| **Judge the cell where an id would be, against the first row's** | Prose among plain ids is a note. Anything that could be an id is a row, and out of place it is an error |
| Fold label keys to lower case | It would silently change `costCenter`, which 0.2.0 kept. Capitalizing is what tools do to headings, so only that is refused |

The rule errs towards refusing. A job that is really called `Total` must come as JSON Lines. Sampling only the first row
later [proved wrong](bugs/import-pays-rules-and-footers.md), and so did [trusting a last line with no line break](bugs/K3.md).

## Listing jobs that move

**Problem.** During a drain `job list` missed up to 2,373 of 20,000 jobs, and showed others twice: each zone's page is of another moment.

Reading each page twice only narrows the window. Having zones list departed jobs too makes every list as long as history. The sink's
list of heads is in the same order and never loses a job, so the command merges it in, keeps each job's highest epoch, and looks up
the few that no zone listed. The price is that a list of all zones is incomplete, and says so, while a shard is silent.

## Files as other tools save them

Four samples were saved again in 182 ways and given to the real commands, on a cluster that already had their jobs, so that any misreading
showed as a new job or a taken id. One was a fault: with its accents decomposed, as macOS tools can leave them, `loan-é5` became a second job that looked the same.
A label could pass a rule in the same way. Normalizing would double a job that 0.2.0 made under the decomposed id, so such ids and labels are refused.

We repeated that for 0.4.1, with 159 forms of a list of jobs in CSV, one in JSON Lines, a list of moves and a list of ids. 101 gave the clean file's result, and three that had only a header gave "0 jobs". The other 55 were refused with their cause, or had been given another label or id, and were reported as a taken id or an unknown job. None made a job.

## Good files that are refused

This was 0.4.1. [A stated count](stated-counts.md) has replaced these rules.

Of the 5,760 good files in `MadeUpFilesTest`, 0.4.0 refused 11, and [the rules against totals and counts](bugs/import-pays-joined-files.md) refused 86. One more rule brings that to 60.

A last id that equals the count of rows is a job's if two things hold. All ids are small, at most ten times that count, so the match is likely by chance. And the row has amounts of its own: each is above zero, below its column's sum, and is no mean, count or copy of another row's. A trailer's amounts sum up the others, so it fails that, even if a row was deleted after the total was taken.

| Still refused | Files | The flawed file that has the same bytes |
| --- | --- | --- |
| The last id is the count, beside an empty cell, a date or a zone | 29 | A count of rows, alone, with the export's date, or with a label |
| The same, beside an amount that another row has, or that may sum up the rows | 14 | A count with the least, greatest, mean or total amount |
| One-word ids, where one small number is the sum, mean or count of others | 17 | A total under a word of any language |

To read any of these would let that other file pay, so we stopped there. JSON Lines imports them all.
