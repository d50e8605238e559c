# The protocol: one round trip, and what a leader may forget

## The problem

A move must end within 500 ms over links of 340 ms, and a job must never pay from two zones. That leaves
time for one round trip between regions and not two, so every protocol that asks before it acts is out.

## Options

| Option | Round trips | Why not, or why |
| --- | --- | --- |
| Two-phase commit between the zones | 2 (680 ms) | Too slow, and a dead coordinator blocks both ends. |
| Leases: the receiver starts when the sender's lease has run out | 1, plus the lease | A clock decides safety. A paused worker pays after its lease. |
| One global log for all zones | 1 to the log's leader, then its quorum | No zone is then its own authority, and a cut stops zones that it does not touch. |
| Sealed handoff, with the sink fencing epochs | 1 | Chosen. The sender gives up first, only the receiver decides, and the sink makes the old epoch harmless. |

The price is that a job sealed to a dark zone runs nowhere until the link heals. We shrink that by not
sealing towards a silent zone, so only the moves of the first three seconds of a cut are caught.

## Taking the sender's second commit off the path

The plain reading has four commits in series before "done": Seal, Admit, the sink's advance beside it, and
the sender's settlement. The last adds nothing to safety. A certified Admit is final, and so is a sink reply
that shows the epoch ended; a new leader that has neither in its log resends the envelope and the advance,
and gets the same answers (R3). So the leader answers from memory (`JobView`, `Outgoing.verdict`), and the
settlement and the confirmation ride in whatever entry comes next, or wait 200 ms for one.

An Abort is different: the job cannot run until the Return is committed, so that settlement is proposed at
once.

## Refusals need a barrier, successes do not

A deposed leader can say "done" safely, since it holds proof. It cannot say "in another move" or "epoch not
held": its successor may have sealed that very request. So `MoveDesk` decides optimistically, and decides
again after a read barrier whenever the answer would be a refusal. Successful moves never pay for one.

The same went for adverts. With a ping each second, an operator who reopened a zone and moved a job to it
would have been told that it was closed. A refusal that rests on a peer's advert now waits for a fresh ping,
and a zone pushes its advert when it changes.

We considered logging refusals, so that a retry would always hear the first answer. It would put an entry
and a row for ever behind every "already there", for no gain in safety: the pinned epoch already stops a
second move.

## Resending without a timer storm

The first sketch resent after twice the measured latency. On paper that fails twice: 50,000 transfers in a
cut would be packed again every second, and a 4 MiB state on a slow link would be sent again while still on
its way, making the link slower. Allowances by size fixed the second and delayed real losses by seconds.

`Unanswered` uses the stream's order instead. An item is lost only if it is late and something sent after it
has been answered. A lane with late items is pinged, so a loss is found in one round trip plus 150 ms, a dark
link gets only pings, and the first pong after a heal releases the whole backlog. Three special cases (big
states, silence, healing) disappeared.

That was still wrong. Pings are answered at once, so they overtake work that is queued. The first run at
240,000 moves a minute under faults put more than 1.6 s of advances in the sink's queue; every zone then
declared every call lost, sent it again and ignored the late answer. Five minutes after the traffic had
stopped, 130,000 records were still unconfirmed and the sink was still busy. The simulator had missed it,
because its sites are never slow for having too much to do.

Now only a fence proves a loss: a probe that goes through the same log queues as the work before it. The
latency estimate and its three constants went away. A loss costs two round trips and 100 ms, where it cost
one and a half and 150 ms. `BusyPeersTest` keeps the case.

A second reading found the fence safe, and live between zones. It found two other things. Silence still loses
every call to the sink, so probes must never wait behind work, and in the PostgreSQL sink they did
([assumptions.md](assumptions.md#grpc-netty-postgresql-and-the-log-formats)). And the tests had grown weaker: a fence
that skipped either queue or the signing, or a resend on silence alone, passed the scripts on resending. Each now
fails `BusyPeersTest`.

Calls relayed through a peer had kept a timer that doubled up to 12 s. They now use the fence too, sent by the same
relay. The first attempt tracked each fence like any other call, so on a slow path a late fence called for the next,
for ever. A review caught it; fences now weigh nothing, and only weight can be late.

## Giving an id back

The outside check found that a create which was refused after its reservation, because a drain had closed
the zone in between, left the id unusable everywhere. Committing the Create regardless would break a
residency rule. Making drains wait for creates would make them wait for the sink. So the zone releases the
id before it answers. Reservations and releases carry a serial that begins with the leader's term, so
neither a late copy nor a deposed leader can free an id that a newer Create is about to use.

## When to reclaim

A reclaim cannot get through a cut that its envelope cannot. After a heal it only turns an admission into a
return, which costs two more records and leaves the job where the operator did not want it. So the default,
120 s, is twice the longest dark spell that we expect. Reclaims are for states too big for their link, and
for operators.
