# A zone on 0.4.1 ignores new options

**Open.** Found by the tester of the tools (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** z01 still runs 0.4.1. `job create loan-1 --code-version 2 --state 1250` succeeds. Version 1 runs the job, reads the state in its own form, and **pays 125,000 for 1,250.** `drain z01 --to-standbys` also succeeds, and empties the zone into one that is no standby.
This release does not support a site on 0.4.1 beside it. Such a site needs a stop, and `status` says so. But the command does not refuse it.

**Cause.** `CreateJobRequest.version` and `DrainPlan.to_standbys` are new fields of old calls, and 0.4.1 ignores unknown fields. `JobDefaults.request` and `DrainCommand` send them without asking what the zone runs.

**Left to try.** No fix has been tried. Have the client refuse to change anything at a site that runs an unsupported release. For later releases, have servers refuse a changing request that has unknown fields.

**Test.** None. It needs a site that runs 0.4.1.
