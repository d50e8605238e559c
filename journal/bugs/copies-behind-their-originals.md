# copies-behind-their-originals

**Found by** the fixer of [busy-zones-copy-their-advances](busy-zones-copy-their-advances.md), who left it open for relays, and by a later one (both models), who read every timed resend for the same mistake. All were shown in the simulator or on two sockets, and none on a whole cluster.

The mistake is to send a thing again while the first copy still waits in a queue that loses nothing. Each copy lengthens the wait that caused it.

| Where | How it showed | Fix | Test, which fails without it |
| --- | --- | --- | --- |
| A zone's relayed advances, at each change between the direct way and a relay | Five changes, five copies on the link to the relay | Copies wait until a fence has been answered. Each relay has a channel of its own, since a fence through one says nothing of another | `CutLinksTest.noCopyQueuesBehindARelayedAdvance…` |
| A relay's own link to the sink | It gave a call up at each silence, and passed on each repeat: five copies | It refuses them while it carries calls that it gave up, and passes on a fence only after the calls before it | `norDoesARelayPassOneOnBehind…` |
| The question whether a job has finished | Eight copies in 15 s, one for each of its worker's reports | One question at a time for each job | `aFinishedJobIsAskedAboutOnce…` |
| The question about a transfer to a written-off zone | Twelve copies, one a second | The same | `WriteOffTest.theSinkIsAskedOnce…` |
| Raft's search for where two logs agree | A batch of up to 1 MiB went again at each of the library's timeouts: 80 copies in the test | Only heartbeats go until an answer comes (`Feed`). The fixer of replicas made that change | `RaftTest.norIsTheFirstBatchAfterAGap…` |
| A new stream on an old QUIC connection, as after a spell on gRPC | Its first message waited for 12 MB of the old stream's, which the far end throws away | What a cancelled call has not begun to send is dropped, at both ends | `CarriersTest.aNewStreamDoesNotWaitBehind…` |

**What was sound.**

| Resend | Why |
| --- | --- |
| Envelopes, reclaims and reservations | They go by an `Outbox`, so only after a refusal, a new stream, or a fence that has followed them |
| Workers' writes | Over gRPC, only once a later request has been answered. Over QUIC the same, and after 60 s |
| The Java client | Only after a refusal, or on a new stream |
| Raft's streamed entries | Each goes once, unless the follower reports a gap |
| Pings, probes, requests for signatures, and the question about overdue jobs | Their rate is fixed, whatever the backlog |

**What stays.** A worker repeats its few dozen bytes on each finished job every 2 s, to its own zone. The repeats end once the first report has been acted on, so they do not feed themselves.

**Turned down.** Ending the wait when the link to the relay has delivered the calls, as was done for the direct way. They may then still queue at the relay. The fence covers both hops, so both ways now use it.

**Cost.** After a silence that the stream outlives, copies go a round trip later. So do a relay's calls for its peers.
