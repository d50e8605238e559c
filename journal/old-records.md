# Fetching the records from before format 7

## The problem

A shard has only the hashes of the records that it took before format 7, so [they died with their zone](bugs/older-records-die-with-their-zone.md). The repair must also reach shards that have had format 7 for a while, and must not hold up payments. A big zone has millions of records.

## Options

| Option | Why, or why not |
| --- | --- |
| The operator exports every lineage, as 0.5.0 said | It is easily forgotten, and `audit` still fails |
| Zones send the records as ordinary advances, as after a recovery of the sink | An advance can move a head or replace an Abort. An old record must do neither |
| The shard asks for each missing record by job and position | It would send nothing twice. But the shard knows neither which zone wrote a bare hash, nor which jobs have any, without reading every job |
| **Each zone offers its whole history once, and the shard logs how far it has got** | Chosen. Zones store nothing, so they need not be finalized. After an election or a recovery of the sink, the place and the kept records go back together |

## Details that mattered

- **Copies are offered too.** The first design had only the zones' own trees. But a zone that was lost or restored earlier may survive only in its peers' copies, and those would then die with the peer.
- **Trees come first.** A writer's tree is certified by its present keys, while a copy has the keys of its day, which may be revoked since. A copy that came first would be kept in place of the better proof. So copies wait until every zone that is not absent or lost has offered its tree, and no row is ever replaced.
- **The shard sets the pace.** A page has 256 records, and each may need rows from disk on the shard's one thread. A fixed pause in each zone would let 40 zones send 40 times as much as one. The pause is 50 ms times the number of zones that owe, so a shard gets at most about 5,000 records a second.
- **The bundles travel in a field of their own.** A leader of 0.5.0 then takes an offer for a probe.
- The hash is the proof of a record. The certificate is checked only so that an auditor can verify what the shard gives out.
