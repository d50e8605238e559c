# What a fingerprint covers

Five bugs let changed code pay under an accepted fingerprint. The hash and the loader were separate code, and each had its own idea of what a build is.
The rule that ends them: **a job's loader serves only bytes that it has hashed, in the order hashed.** `JobLoader` gets a list of `JarCopy`, and computes the fingerprint from that list.

## The choices

Nothing here was timed. Each choice was made by what it would break.

| Question | Option | Why, or why not |
| --- | --- | --- |
| Where the bytes are kept | On the heap | Libraries would take the room of jobs |
| | In named temporary files, under `URLClassLoader` | They outlive a killed worker, and a cleaner of old files removes them under a running one |
| | **In open files with no name** | Nothing can change them. It needs a loader of our own, and a scheme for resources' URLs, since `jar:` leads back to the disk |
| Other jobs' jars | Hash them all | A new version of one kind would change every other kind's fingerprint, and stop those jobs |
| | Leave them out | A job that uses one, as 0.5.0 allowed, would fail at the upgrade |
| | **Include one if the build's constants name a file that only it has** | Both cases work. A name that a job computes is missed, and the job then finds no such file |
| The manifest | Hash it all | Two compilations of one source would differ. Zones that had each compiled their own would have no build in common once finalized, and no job could move |
| | **Show and hash only what a loader uses** | A job cannot read other attributes |
| Folders in a `Class-Path` | Copy and hash them | `Class-Path: .` is common, and may hold logs |
| | **Serve nothing from them** | A job that asks for a resource which is only there fails, and does not pay by a default |

## The upgrade

A new hash would make every accepted build unknown. So a worker computes both, and `Code` has a `former_fingerprint`.

- Release 0.5.0 compares whole `Code` messages, unknown fields included. So inventories and pongs keep the old list as it was, and have the new one beside it.
- From format 8, the first worker that has a build's former fingerprint pins its present one. So does each worker that is running it as the zone is finalized, since it was paying as accepted code.
- A worker of 0.5.0 still matches by the former fingerprint, and is as open to these bugs as it was.

## Cost

A worker needs as much temporary disk as its jars take. With several jars of jobs, it parses their classes and the libraries' once as it starts.
