# Signed sites, and changes that can be run again

## The problem

In 0.2.0 a site's description (its replicas, TLS authorities and revoked keys) was unsigned. A review showed, in the
simulator, that an operator's certificate could install another authority and other replicas, and so receive job state.
With the highest version it could block every later rotation, and the write-off too. The manual said that only `root/` could.

Scripts that killed or repeated commands on real processes found the rest:

| Seen | Cause |
| --- | --- |
| A certificate worked after the three commands that revoke it all exited with 0 | After an unfinished rotation, `rotate-tls` reused the authority that had issued it |
| The sink served a revoked certificate after `revoke-old-tls` was killed and repeated | The repeat asked only its own site whether there was anything to do |
| A removed replica's number was given out again | The next number came from the directories that were present |
| A zone stopped signing at its next failure, and `status` had exited with 0 | A killed `replica remove` left the old roster, and nothing compared it with the members |

## Where the signature goes

| Option | For | Against |
| --- | --- | --- |
| A new field of `Site` | The obvious one | 0.2.0's library and the Go verifier refuse a federation file with an unknown field. Every old client and worker would stop at its next start |
| A file beside the federation file | Old readers are untouched | Two files to copy in step. An old `federation add` or `announce` drops the signature |
| Only in `site.json` and on the wire | The same | Leaders and `announce` take descriptions from the federation file, so they would have nothing signed to pass on |
| **A line of text ahead of the PEM in `tls_authority`** | RFC 7468 allows text there. Every old program carries it along unchanged | A surprising place. One class, `Descriptions`, knows of it |

These were weighed by reading, and only the last was built. The signed bytes are a context string and the message's
protobuf encoding, so a field that a later release adds is covered without new code. Protobuf promises no canonical form,
so `DescriptionsTest` holds a signed description that must verify for ever.

## Old logs

They hold unsigned descriptions, which must replay to the same state. A new kind of log entry would have done it, at the
cost of a second path in both state machines. Instead the rule on apply is a ratchet: once a site's known description is signed,
the next must be. No old log has a signature, so none meets the rule. The leader holds callers to the full rule.

The sink had no root key, and the first one cannot prove itself. If `SetSite` could bring it, the first operator to call would
own the sink's identity at that zone. So it comes only from the replicas' federation file, and a replica does not start without it.

A write-off cannot be signed, as the zone is lost. It keeps the call that 0.2.0 documented, but only the zone's name is taken from it.

## True at every site

0.2.0 told the sites that you operate, named the rest, and exited with 0. The sink went on trusting a revoked authority until
its operator acted. Waiting for 40 other operators would have made every command fail at first. The signature gives a better way:
a description now proves itself, so a site takes it from that site's own operator. The command tells everyone, and each
acknowledgement is a commit. That also removed the probe certificate that `rotate-tls` called each site with.

Each command writes what should be true into `root/` and `site.json`, and then makes it so everywhere. No step is skipped because an earlier
one looks done at some other site.

- A new authority waits in `next-authority.pem` and issues nothing until every site has it. A repeat reuses it only while it waits.
  Making one on every run would be as safe, but failed runs would grow the description without bound.
- A key and its certificate are two files, and a kill between them locked the operator out of the repeat. The key's file now carries a copy
  of its certificate, which is used if the other file does not match.
- The highest replica number is stored before a directory is made. For an old site it is bounded from the description's version,
  since each addition and removal took one.

The steps live in `keys`, behind the interface `RunningSites`. `KilledChangesTest` ends each change before and after every call
that it makes, runs it again, and checks every site.

## New addresses

Raft knows a member by number and address, in logs and snapshots. When all addresses change at once there is no quorum to change that.
Rewriting each replica's log offline, or a number-only identity, would both touch the format and the restart rule. Instead the
description keeps the address at which a replica joined as its name in Raft, and the server dials the present one. Replication is unchanged.

## Protocol versions

A replica states its version in a header of each stream. 0.2.0 ignores headers, so refusing its streams is not enough: the dialling end
also ends a stream whose answer states none. Unary calls are left alone, since only people and scripts make them.

## Removed replicas, and running workers

Only other sites checked present membership, so that a leader which was being removed could still serve. That left clients and workers trusting its certificate for good. Now the exception is as narrow
as its reason: the bare sockets and copies between siblings, where Raft judges. A client is still only as current as its federation file.

`revoke-old-tls` could not see workers. Having each report its certificate would have missed those in other languages, so replicas name the open connections that only an older authority vouches for. A connection keeps its certificate,
so a Java worker redials once it is renewed, unless its federation file would then lock it out. A thief's worker would block the revocation for ever, hence `--lock-out-workers`.
