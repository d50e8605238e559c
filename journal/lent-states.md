# A sender without standbys lends the state

## The problem

A job that moved to a zone with standbys had no state outside that zone for about a second, unless its sender named standbys too. A done move could then [lose the job](bugs/confirmed-job-dies-before-its-copy.md).
A zone that names no standby is promised that a departed state leaves its disks within five minutes. The erasure itself [can take 240 s](bugs/erasure-had-no-slack.md). A takeover by consent begins after 180 s at the earliest.

## Options

| Option | Why not |
| --- | --- |
| A move is done only once the copy is stored | It adds about a second to a handoff, whose bound is 500 ms |
| The sender keeps the state until the receiver says that it has a copy | A destroyed receiver never says so, which breaks the five minutes |
| The sender keeps it for a fixed time | The five minutes leave about 75 s, so most takeovers would come too late |
| The same for 40 s, and a silent receiver's standbys fetch it meanwhile | It was built first, and [lost jobs](bugs/loan-ends-before-its-state-is-fetched.md) to a cut of 60 s, and to a receiver that answered and made no copy |
| **The sender asks the receiver, and has its standbys fetch whatever has no copy** | Chosen |

The sender asks every 3 s, and erases the state as soon as the job has a copy. If the receiver does not answer, or has no copy after 10 s, the sender offers the job to its standbys, again every 3 s. They fetch it from the sender, with the ordinary checks of notes, rules and hashes.

A loan ends after 75 s whatever happens, and the row has its date so that an election does not renew it. That is 9 s to notice a dead receiver, a cut of 60 s, and two more offers.

## The five minutes

The 240 s of an erasure are those of the log's entry that holds the state. That entry is older than the Seal, and a loan writes no other. So only the row waits for the loan.

| The longest wait, s | The log | The row | The row, if the replica misses its turn to purge |
| --- | --- | --- | --- |
| The loan | 0 | 75 | 75 |
| The erasure | 240 | 160 | 220 |
| In all | 240 | 235 | 295 |

These are sums of the limits in `Retention` and `Compactor`. The last column has next to no slack, but needs a loan that runs out just as the zone's members change.

## A wrong guess

We first took the sink's head to name the job's holder. But a receiver may die with an Admit that only the sender has heard, and the sink's head is then still the Seal. The sender refused its own offer. It goes by the receiver that the loan names.

## What it does not cover

A state that reaches no standby in 75 s, as behind two cuts in a row, or when a drain has more bytes than the links carry in that time. The job dies if its receiver is then destroyed before it has made a copy. A longer loan would break the promise of erasure, so name a standby for the sender too.
