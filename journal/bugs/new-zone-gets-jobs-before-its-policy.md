# A new zone got jobs before its policy

**Found by** the tester of the core (a model).

**How it showed.** An eviction had left 20 jobs that no zone would take. A zone was added by the manual's steps, which announced it and then gave it its policy. In the two seconds between, the eviction sent it all 20, against the rules that it was about to get.

**Cause.** The manual's order. The code lets a new zone take its rules before the sink knows it.

**Fix.** The manual sets the policy first, which is the order that passed as the tester's control. There is no test, since no code changed.

**What is left.** An operator can still take the steps in the other order. Founding a zone closed would prevent that, but it changes what `custody init` makes for every first zone too.
