# Descriptions that spread by themselves

**Problem.** A recovered sink has new replicas. It served nothing until every worker of 40 operators had a new federation file. A model that played an operator needed 42 s for that with a script, and judged that 40 organisations would need hours. Revoking the sink's old authority waited for the same files.

## The rule

We wrote this before the code. It is R19, and `Descriptions.supersedes` is its only implementation.

A process takes a description from anywhere if it knows the site, the known root key signed it, its version is higher, neither is a write-off, and it frees nothing that the known one revoked.
So the carrier needs no trust. It can only withhold, which leaves things as they were before.

## How it travels

These were weighed by reading.

| To | Chosen | Rejected |
| --- | --- | --- |
| A worker | It lists its versions in each inventory, and its zone adds newer ones to the orders | Polling on a second connection costs a handshake, and workers in other languages would need one more service |
| A client | It asks a site that it reaches: each second while another is out of reach, and otherwise every 15 s | A push would add to every session, and a short command would miss it |
| A zone that missed the announcement | Its pings name the sites that it cannot reach | A digest of all versions in each ping never matches while two zones know different sets |

Nothing that is learnt is written to the federation file, which may be a read-only mount. So a process that restarts trusts its old file for a moment. `federation refresh` closes that gap, and `status` keeps asking for it.

`status` follows a moved site before it judges. Otherwise 39 operators with old files would have been told to recover a sink that had just been recovered.

**Not covered.** A shard learns only from operators, and a zone that reaches a site does not ask about it. The commands that change a site already fail until every other site has stored the change.
