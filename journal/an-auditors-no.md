# An auditor's "no"

**Problem.** A certified record proves "yes". Nothing that is signed proves "never", and the commands said it whenever they had found nothing. They took three things for proof that are none: the sink's head, a zone that answers, and a date.

**The rule.** Only the zone that would have written a record can show that there is none, and only if it answers and does not know itself to be restored. `Inquiry.whyNoWitness` decides that, for the end of a chain, for [each earlier visit](bugs/visits-says-never-for-a-disputed-copy.md), for a reserved id, for a missing verdict and for a zone's departures.
`Lineage` throws `IncompleteException` in place of an answer that lacks this proof, so Java programs get the same answers as the commands. The commands list what they know, and exit with 3.

`VERIFIED` keeps its meaning: one certified chain up to the sink's head. Exports and audits rest on that, and must work while a holder is down. What lies above the head is the `Sequel`.

A doubt about a zone does not spoil a question about a time before the job went there.

**What remains.** A restored zone that has yet to find out still counts as a witness. It can hide only records that the sink lacks too.
