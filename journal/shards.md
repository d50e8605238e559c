# Dividing the sink

**Problem.** 20 million jobs that pay every minute make 333,000 payments a second. One sink took 196,000 with 2 million
jobs, and 43,000 to 54,000 with 20 million, which its cache does not hold ([sink.md](sink.md#when-to-shard)). It decides
everything on one thread, so more cores would not help.

No rule involves two jobs, so shards need no transaction between them. There is one new way to pay twice: a job with two
homes. It could be reserved and created in each, and both would take its step 1. So the design is about making every
party agree on a job's home, for ever.

## Where the count lives

| Option | What goes wrong |
| --- | --- |
| A setting on each process | One replica started with another value takes jobs that are not its own |
| The length of a list in the federation file | Files differ while an update goes round, and a shard that is added moves most jobs |
| A field in each shard's description | It can be changed by the same call that changes an address, so it needs a rule of its own in every log |
| **The shard's name, as in `sink-2-of-4`** | It is in the shard's certificates, so nothing is configured and a caller cannot reach the wrong one |

With the name, a shard needs no knowledge of the others to refuse a foreign job. What is left is a second set of shards
beside the first, as when someone founds `sink-1-of-8` to grow. Each log refuses to learn such a site, and a replica whose file
disagrees with its log stops at start. A worker with a wrong file reaches a shard that has never opened its epochs, and is told that
they are stale.

Records that reach the wrong shard are skipped, not refused. A relay chooses where an advance goes, and the first draft would have
judged a stray Create "forked", since that shard had no reservation for it.

## The rest

- **CRC-32 of the id, modulo the count.** Workers in other languages must compute it, and every standard library has it. Whoever
  chooses ids can crowd one shard, but they are operators, who can overload it anyway.
- **A link, a window and a relay for each shard.** Shared ones would let a dead shard hold up the others' jobs. A pong carries a bit for
  each shard that the peer reaches. "All or none" was simpler, but then one dead shard would end relaying to the rest.
- **A sequence for each shard.** One order of all payments would need the single thread that we are removing.
- **One sink stays the default.** It carries 2 million jobs at a sixth of its limit, and each shard is three more processes.

## Twenty million jobs

200 zones on 25 machines of 8 cores, 8 shards, and 30,000 moves a minute for two minutes. The zones had the quick compiler alone.

| Commit | Machines for the shards | Payments a second | Handoff p50 / p99 / p99.9 / max, ms | Result |
| --- | --- | --- | --- | --- |
| 69394e5 | Not recorded | | | A leader [filled its heap](overload.md#two-hundred-workers-at-one-sink), and the run was lost |
| eb9fad2 | 8, one leader on each | 333,620 | 190 / 364 / 418 / 1,061 | No violation |
| 052ffc2 | The same | 333,585 | 189 / 359 / 447 / 1,049 | No violation in 85 million payments |
| d27f02e | 3, with six leaders on one | 98,000 to 199,000 | | Stopped after 530 s, at 11.6 million jobs, so nothing was checked |

The last run was meant to overload the sink, since the two before it never fell behind and so did not test the heap's fix. No heap
filled and no process died, but one peaked at 3.3 of its 4 GiB. The machine with six leaders was saturated, and the shards held 13
elections. Two things showed that we have not mended: nothing spreads leaders over machines, and a worker logs every refused
batch, which came to 165 lines a second each.

## Not built: changing the count

A job's head would have to leave one shard and enter another, with neither paying meanwhile. That is this project's own handoff,
one level down, with the whole ledger of each job as its state. Shards are cheap when idle, so a federation that may grow starts with more
than it needs on the same three machines, and later moves their replicas with `custody replica`.
