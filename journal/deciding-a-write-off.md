# Deciding a write-off

**Problem.** A write-off cannot be undone, and operators create jobs again from its list. So the list must be exact, or money is paid twice or not at all.

- In 0.3.0 a write-off was a flag in a site's description, so any file, advert or `SetSite` could carry one.
- 0.3.1 gave the decision to the sink, but only the decision. The command still made the list exact, by asking every zone before and after the one call that mattered.

That left an irreversible protocol inside a process that can be interrupted, and that the API and the Java client never ran. It had 13 bug notes. Testers then found two more:
[a failed run that had changed something](bugs/failed-write-off-lifts-the-hold.md), and [a list from a halted sink](bugs/write-off-at-halted-sink-says-run-again.md).

## The design

Each shard logs two stages. [The manual](../docs/write-offs.md) states them for operators.

1. **Declared lost** is the new entry `declare_lost`, of format 5. `LostZones` keeps it, and refuses the zone's calls.
2. The shard's view names the zone. Each other zone logs that through both lines of its log, so no Seal to it or Admit from it can follow. `CatchUp` notes the records that the zone then owes this shard. Once they are confirmed, every probe says `caught_up_with`.
3. **Final** is the very entry that 0.3.0 and 0.3.1 logged. So old write-offs are final, and old logs apply as before. `WriteOffDesk` proposes it when every remaining zone has caught up with every lost one, and only while the gate is open.

The reports are not logged. They state facts that stay true, and every probe repeats them, so a new leader has them all within a second.

Only the sink decides, as in 0.3.1. No site takes the flag from a caller, a file or an advert. In files it is merged, and wins at any version.

## Rules and lines

| 0.3.1 | Now |
| --- | --- |
| 1. The sink needs 90 s of silence, unless forced | 1. The same, as a setting |
| 2. The command must not reach the zone | 2. The same, in the Java client |
| 3. No zone that the command reaches may hear it | 3. The same, in the Java client |
| 4. A zone that the command cannot reach must be silent for 90 s too | |
| 5. Before, the sink must have the other zones' records, unless forced | 4. A lost zone's record counts only if another zone brings and cites it |
| 6. After, it must have their last Seals | 5. Final waits for the remaining zones' records |
| 7. A list is printed even if 6 fails, with a warning | 6. A record that only the lost zone could make good is not waited for |
| 8. An "intended" dry run lets an awaited zone's jobs leave | |
| 9. A write-off ends the wait for its zone after a cold start | |
| 10. A write-off is refused while the database is awaited | 7. A shut gate refuses write-offs and lists, as it does everything |
| 11. The command checks for a halt, last | |
| 12. Once one shard has taken it, the others are forced | 8. The same, in the Java client |

Twelve rules became eight. The command had nine of them, and now has none.

| Lines | 0.3.1 | Now |
| --- | --- | --- |
| The command (`WriteOffCommand`, `OtherZones`) | 330 | 77 |
| The Java client (`WriteOff`) | 0 | 262 |
| The sink (`WriteOffDesk`, `LostZones`) | 107 | 323 |
| The zone (`WriteOffs`, `CatchUp`) | 78 | 168 |
| All | 515 | 830 |

**A wrong guess.** The review of 0.3.1 expected this design to save about 200 lines. It added about 300. The sink and the zones took over work that the command had done with a few reads, and the client now says exactly which shards took what.

## Choices

**The lost zone's records.** The first design refused them all, except a verdict that the sender brings. But a live zone may have admitted a job whose Seal the sink has not seen. That job would be stranded although it runs well, and 0.3.1 saved it by rule 5.
Keeping both would need a third stage, before the declaration. So the shard takes a lost zone's record when a remaining zone's record cites it. Those are few, since a zone admits nothing from a lost one once it has logged the loss.

**A deadlock that waiting would have.** A lost zone may have rotated its keys without the sink hearing of it. The sink can then never check its Seal, so the receiver's Admit is never confirmed until the job is stranded, and that waits for the receiver.
The shard therefore marks an answer with `awaits_lost_zone` when only a lost zone could fill the gap, and the zone stops counting that job. 0.3.1 needed `--force` for this.

**A write-off does not excuse its zone.** In 0.3.1 it ended a cold start's wait for that zone. A shard cannot tell a restart from a restore, and after a restore the list is too low. The operator now accepts that risk by a command of its own, or avoids it with an off-site log.

**`WriteOff` answers at Final.** A program of 0.3.1 takes its answer to mean that the jobs are stranded. Answering at the first stage would have given such a program an empty list. `no_wait` asks for the earlier answer.

| Not built | Why not |
| --- | --- |
| A first stage that can be undone | Zones refuse the lost zone's certificates from then on, and takeovers will need a loss that is permanent. A dry run gives the same preview. |
| Final on the operator's second call | An interrupted command would leave the write-off half done. The shard has all that it needs to go on. |
| `--force` skips the wait for other zones | The list could then grow after it was given. A zone that blocks a write-off can be written off too. |
| A zone reports one confirmed tree size for all shards | One dead shard would stall the others, and it has the deadlock above. |
| Skip the silence when the zone's ports refuse connections | A firewall gives the same answer. |
| Keep a count of stranded jobs in the shard | Final would have to read every job inside one entry. The list is read aside, a page at a time. |

## Room for takeovers

Takeovers belong between the stages. They need one more condition in `WriteOffDesk.tick`, that no standby is still taking jobs over. Until that exists, Final follows within a second or two.

A cited Seal of the lost zone can race with a standby's Takeover of the same job. The first to reach the shard wins, and the other is a fork that pays nothing. That is the same race as for a zone that is only absent, whose records the shard refuses not at all. A standby can avoid it by waiting until the remaining zones have caught up.

## Evidence

One random seed in five loses a zone or two. The zone dies, is cut off for a while, or keeps talking and is forced. Jobs move to and from it, other zones' records are late, and shards start cold. The operator makes dry runs, refused calls and repeats at single shards.
`WriteOffs` asks for the list all the time. It requires that a list never changes, that it has exactly the stranded jobs that owe, that none of them pays again, and that no job is stranded which a remaining zone had admitted.

Seeds 1 to 12,000 broke no promise of a write-off. Earlier runs found three faults, all in the checks: a job was expected to be evicted to a lost zone, a call that was in flight at the heal began a write-off that nobody finished, and a job that a lost zone had not finished creating was expected to pay.

The planted bugs `write-off-final-too-soon` and `lost-zone-keeps-paying` are both caught by the 500 fixed seeds.

## What remains

- A zone that is cut off from the sink, the other zones and the operator for 90 s looks exactly like a lost one.
- A shard that never keeps a leader for 10 s puts a write-off off for as long, unless it is forced.
- A remaining zone that is down, cannot sign or runs 0.3.1 keeps every write-off from becoming final.
- Rules 2, 3 and 8 need a view of all sites, so a caller of the bare API must follow them itself. The shard [counts no silence while it may be cut off](bugs/write-off-checks-only-in-client.md).
- A restored or lying zone can bring a Seal to the lost zone after Final. That job is then stranded too, and the list grows. [`status` reports that](bugs/write-off-list-grows-after-final.md).
