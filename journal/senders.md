# Senders, and protection through maintenance

**Problem.** A model that played a gateway's author needed an operator's certificate from every zone. With one, it retired a job and changed a policy. After each move it was denied. Following the page on maintenance, it also left 247 of 503 jobs unprotected for over a minute, while `status` exited with 0.

## The rule

We wrote this before the code.

1. The role `sender` gives nothing by itself, but for finding a job's zone and reading public descriptions.
2. A zone serves a sender's send or query only by a grant in its own log, which names the issuer and covers the job.
3. Only that zone's operators change its grants. A withdrawal holds for every call that begins after it is confirmed.
4. A zone seals no job to a zone that has advertised less for that job. A takeover is never held up.

## Where the limit lives

These were weighed by reading, and only the last was built.

| Option | Verdict |
| --- | --- |
| In the job, set when it is created | It would survive every move. But a zone would then answer queries about a state for callers that it never agreed to |
| In the certificate | One command for a new service. But the zone could not limit the issuer, and ending one sender would mean replacing an authority |
| A fourth CEL rule in the policy | Nobody can tell whether one rule allows all that another does, so no move could be checked. A program for 0.4.1 that set a policy would also erase it |
| **A list of grants in the zone's row and advert** | Chosen. One list implies another by a simple test, and a withdrawal takes one call |

The cost of rule 4 is that a grant in one zone can hold up a drain. The refusal names the command that ends it, and `sender allow` names the zones that lack the grant.

## What reading found

- The sink let anyone who was "not a reader" report steps in a recovery. A new role would have passed that test.
- An auditor may show the sink a mark, which can halt it. A sender may not.
- The client remembers a job's zone. If that zone denied the call without holding the job, the client would never look again. So a zone that lacks the job says only that.

## Copies leave a closed standby

A closed zone takes over nothing, so its copies protect nothing, and holders can see that in its advert. That needs no new message and no root key.
The path for a silent standby first withdraws the copy, and gives up after two minutes. On a narrow link that would have erased copies before their replacements existed. So a hand-over logs only the new place.

No zone records which jobs came from a protected one. `status` therefore goes by the links' counts, and can warn after those jobs have left again.
