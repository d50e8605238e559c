# Lost sites, senders and descriptions

The tester was a model. It used local clusters of real processes with about ten jobs, on an overloaded machine.

## A tired operator

It followed only `custody status` and the pages that it names. It had already read the promises, the security page, the rules for restored zones, and a few lines of the page on disasters.

| Loss | Paying again after | Wrong turns |
| --- | --- | --- |
| A zone | About 17 s and one command. The jobs were home two minutes after the loss | The rebuild left out the worker's certificate, which is mended. Each empty replica advised `replica found`, which refused. `status` named only the policy as forgotten, which is mended too. So the jobs came home with no standby, and it then advised finalizing the sink |
| The sink | 38 s | The command that `status` gives is refused without `--accept-risk`, by design. `status` still failed just after the recovery had ended |

## Found and fixed

| Bug | Test |
| --- | --- |
| [An earlier revocation broke a lost zone's lineages](../bugs/revocation-breaks-a-lost-zones-lineages.md) | `NoWithoutProofTest` |
| `audit` and `verify --json` did not say that only the sink vouches for a record | `NoWithoutProofTest`, `RunbookIT` |
| `replica may-stop` said yes while another replica lacked its signing key. The zone then could not sign, and no job could leave | `HealthTest` |
| `replica found` said `was founded already` of a site where only one replica had been vouched for, and used up the marks. One `replica vouch` stood in for an interrupted run. It showed twice, when the replicas had started seconds apart | `VouchTest` |

## What held

- One sender's 3,711 instructions were each paid once and in order. Meanwhile came two drains, an undo, two takeovers, and the loss of its issuer.
- That certificate made every call at two zones and the sink, by session, gRPC and HTTP, with empty requests. Only the four documented calls got past the check of its role.
- A drain handed over its zone's copies before it returned. `takeover --dry-run` named a sender that would be locked out, and was right before a real takeover.
- A zone refused an edited, an unsigned and an older description. `federation add` refused an edited and an older one, and `federation refresh` took none under another root key. A worker with an old file learned the new description.
- Two replicas that swapped their `--data` went on serving. A second replica on one directory was refused.

## Left open

- For a dead zone, `status` counts its standbys' leftover copies too: `It holds 2 jobs… have copies of 4 jobs`.
- `takeover --dry-run` ends with `some jobs might not pay` if the caller's certificate may not ask for a replay.
- Not tried: a site that passes on a forged description, which needs a changed program. Nor were several shards, real load, `--bind`, or a rehearsal with other jars or with steps in doubt.
