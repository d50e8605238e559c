# Decide, then apply

**Problem.** In 0.2.0 the log held requests, and each replica derived the signed records while applying them. Their
bytes held English reasons, CEL's verdicts and a choice of worker. A start replays up to a minute of log. On real
processes, changing one word of a reason and restarting left three jobs disputed and failed the audit. In a rolling
upgrade the replicas would have diverged in silence, since a signature on another root was simply dropped. And a rule
that killed the evaluator killed every replica, at every start ([bounded rules](bounded-rules.md)).

## What the log holds

These were weighed by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Version the rules, and freeze each release's copy of `core.zone` | About 2,100 lines and a CEL library for each release, for ever |
| Log the finished records | A record cites the one before it, so the leader would have to apply ahead of the commit, or keep one entry in flight. Replicas would sign bytes that they had not computed (R9) |
| **Log the decisions** | Chosen. Replicas still build each record, but only from logged text and from numbers |

A Seal command holds a run: destination, requester, reason and both policies' versions once, then columns. A receive
has a column of refusals and one of workers. Apply compares versions, and a stale command changes nothing and is
decided again. A chosen worker that has gone leaves the job unassigned, which costs an entry and no Reassign.

Two Aborts rest on checks that every replica must make anyway: another branch, and a state that does not match its
Seal. The leader could make them too, at a second row look-up and a second hash of each state. Instead each command
carries both wordings, in 85 bytes.

## Keeping a refused state out of the log

The leader strips the state from an envelope that it refuses. That is not enough: an envelope that the old rule allowed
can be queued while the new rule overtakes it, and would be refused as stale only after it had been written. So a
change of policy holds arrivals, waits for both of the log's queues, and resumes them once it is applied. Arrivals wait
three commits, or for the bulk backlog. The simulator checks every logged state against the policy then in force.

The sender resends without the state once it has heard the rule. An Abort names the policy's version, and nothing more
is sealed to that zone until its advert has caught up. Two gaps remain. A deposed leader can append to its own disk an
entry that is never committed. A new leader at the sender has forgotten that the advert is behind, for one round trip.

## Old logs

One translator, `Format1`, makes 0.2.0's decisions and feeds the new apply. It shares no wording with the leader, on
purpose. 0.2.0's simulator ran 400 seeds and dumped 1,218 zones' logs: 44,288 entries and 16,237 leaves. Replayed through
the translator on the day that it was written, every root and every row was the same. Thirteen of the logs are a test.
They lack a wrong state, so the test makes some. A refusal that is added to apply for an old command would change
history, so such checks belong to the leader.

A wrong guess: that an oversized pattern could make its whole rule false. In 0.2.0 it is an error, and `error || true` is
true, so the pattern alone must fail.

## Finding a divergence

Reacting to a bad signature would miss a follower that answers late, and could not tell which side was wrong. Sending the
last certificate with each request to sign adds about 200 bytes to every move, and never stops a wrong leader. Instead
the leader names a size every two seconds, and the replicas tell each other their roots: eight small messages in a zone
of three, off the moves' path. One that a majority contradicts stops. With no majority either way nobody stops, and
nothing is certified.

The same answers carry the newest format that each replica can apply, and the leader logs the lowest. Format 2 does not
wait for that entry. A site leaves 0.2.0 all at once, and a zone that had been vouched for with a dead replica would wait
for ever. So nothing is gated yet: this release has the reports, the entry and the refusal to apply a newer format, which
are the parts that the next release needs in its older replicas. The sink has no such entry.
