# Deciding a write-off

**Problem.** In 0.3.0 a write-off was a flag in a site's description, and needed no signature, since a lost zone cannot sign. Every way that a description travels could therefore carry one:
`federation add`, `announce`, `SetSite`, a leader's federation file and a zone's own advert. The safeguards were all in one command, which judged by what its own machine could reach.

**Rule.** Only the sink decides a write-off, and everything else learns of it from the sink.

- `WriteOff` is a call of its own. A shard's leader refuses it until it has gone 90 s without hearing that zone's leader, and without hearing from another zone that it has. Zones name those that answered them on their probes.
  Workers do not count, since a lost zone's keep paying. A new leader starts the 90 s again.
- It logs the same entry as 0.3.0 did, so old logs replay as before.
- No site takes the flag from a caller, a file or an advert. A replica also leaves out of its TLS directory a zone that only its file calls written off, so that its log decides.
- A zone logs the write-off when a shard's view lists it. Nobody has to tell it any more.
- In files the flag is merged, and wins at any version. Revoked keys and retired rosters are kept from both sides, since they are all that still matters of a lost zone.
- `--force` skips the silence. Without it a hostile zone could block its own write-off by talking, and any other zone's by claiming to hear it.

**Cost.** A write-off takes 90 s after the zone's last word, even when an operator stopped the zone on purpose. `SetSite` no longer writes a zone off. Each probe carries the names of the zones heard.
A zone that is cut off from the sink cannot be told of a write-off until it reaches the sink again.

**What cannot be fixed.** A zone that is cut off from the sink, the other zones and the operator for over 90 s looks exactly like a lost one.

**Elections.** The fixer of keys (a model) read whether they could decide one wrongly, and found no way. A new leader counts the silence from when it took office, which only lengthens the wait (`WriteOffTest.norOneThatIsCutOffForAMinuteWhoeverLeadsTheSink`).
A shard that never keeps a leader for 90 s puts the write-off off for as long, unless it is forced. The lost zone cannot cause that, since a leader gives way only to an heir that hears what it misses.
The timer in `Witnesses` also restarts, but it only ends the 10 s in which a cold start holds up all payments, and no write-off waits for it.

## Options that were not built

| Option | Why not |
| --- | --- |
| Skip the wait when the zone's ports refuse connections | A firewall gives the same answer, and it would be the operator's machine deciding again. |
| A setting for the 90 s | No setting decides safety, and `--force` serves the tests. |
| Refuse signed versions near the highest | One that is already stored would still escape. Letting the write-off win at any version covers both. |
| Count each link's unconfirmed records | A job that went on to a third zone names another peer. The first unconfirmed leaf covers every case, and needs no read. |
| Give a job with two lost ends to its receiver's list | It is on the sender's list already if the sender was written off first. Only the order tells. |
