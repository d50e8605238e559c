# A sender without standbys lends the state

## The problem

A job that moved to a zone with standbys had no state outside that zone for about a second, unless its sender named standbys too. A done move could then [lose the job](bugs/confirmed-job-dies-before-its-copy.md).
A zone that names no standby is promised that a departed state leaves its disks within five minutes. The erasure itself [can take 240 s](bugs/erasure-had-no-slack.md). A takeover by consent begins after 180 s at the earliest.

## Options

| Option | Why not |
| --- | --- |
| A move is done only once the copy is stored | It adds about a second to a handoff, whose bound is 500 ms |
| The sender keeps the state until the receiver says that it has a copy | A destroyed receiver never says so, which breaks the five minutes |
| The sender keeps it for a fixed time | At most 60 s are left of the five minutes, so most takeovers would come too late |
| **The same, and a silent receiver's standbys fetch it meanwhile** | Chosen |

The state is kept for 40 s. A receiver counts as silent after a few seconds, and the sender then offers the jobs to its standbys every 5 s. They use the ordinary fetch, with its checks of notes, rules and hashes.

While the receiver answers, a loan costs no message. It simply ends, and the row has its date so that an election does not renew it.

## A wrong guess

We first took the sink's head to name the job's holder. But a receiver may die with an Admit that only the sender has heard, and the sink's head is then still the Seal. The sender refused its own offer. It goes by the receiver that the loan names.

## What it does not cover

A receiver that is over 40 s behind with its copies, as in a drain of several hundred thousand jobs, and is then destroyed. Name a standby for the sender too.
