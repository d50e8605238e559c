# What a fingerprint covers

Five bugs let changed code pay under an accepted fingerprint. The hash and the loader were separate code, and each had its own idea of what a build is.
The rule that ends them: **a job's loader serves only bytes that it has hashed, and a step fails if it asks for a file that was left out.** `JobLoader` gets a list of `JarCopy`, and computes the fingerprint from that list.

## The choices

Nothing here was timed. Each choice was made by what it would break.

| Question | Option | Why, or why not |
| --- | --- | --- |
| Where the bytes are kept | On the heap | Libraries would take the room of jobs |
| | In named temporary files, under `URLClassLoader` | They outlive a killed worker, and a cleaner of old files removes them under a running one |
| | **In open files with no name** | Nothing can change them. It needs a loader of our own, and a scheme for resources' URLs, since `jar:` leads back to the disk |
| Other jobs' jars | Hash them all | A new version of one kind would change every other kind's fingerprint, and stop those jobs |
| | Leave them out | A job that uses one, as 0.5.0 allowed, would fail at the upgrade |
| | Include one if any string in the build could be a name of its files | The first design. The word "version" tied a job to any jar with a `version.properties`, and a miss was silent |
| | Serve one at run time if the zone accepts its own kind | It needs no reading of code. But removing a provider from that jar would change what the job pays, and zones would not compare it |
| | Include one only for classes that the build links to, and fail on the rest | The simplest. Jobs that read another jar's table or service by name would stop at the upgrade |
| | **Include one for a class, a service or a full file name in the build's constants, and fail on the rest** | A miss stops the job and names the file. A false hit needs a `code accept` when that jar changes |
| The order of jars | Hash it all | The first design. A second jar of jobs, or libraries in another order, made another build |
| | **Hash it for each name that has different contents** | Manifests and licences always differ, so those are served in a fixed order |
| The manifest | Hash it all | Two compilations of one source would differ. Zones that had each compiled their own would have no build in common once finalized, and no job could move |
| | **Show and hash only what a loader uses** | A job cannot read other attributes |
| Folders in a `Class-Path` | Serve nothing from them | The first design. `ResourceBundle` caught the error, and a library's file took the place of the folder's, so jobs paid by a default |
| | **Copy and hash them, unless they hold the jar** | `Class-Path: .` is common, and holds logs and other jars. A job that asks for a file there fails |

No rule can know beforehand which names a job will compute. So two cases are left, and both stop jobs and pay nothing wrong.
A job that took a file from another kind's jar by a computed name fails after the upgrade. And a jar that adds a provider of a service that a job loads changes that job's build.
A version that [used another version's jar](bugs/version-misses-another-versions-provider.md) stops too.

## The upgrade

A new hash would make every accepted build unknown. So a worker computes both, and `Code` has a `former_fingerprint`.

- Release 0.5.0 compares whole `Code` messages, unknown fields included. So inventories and pongs keep the old list as it was, and have the new one beside it.
- From format 8, the first worker that has a build's former fingerprint pins its present one. So does each worker that is running it as the zone is finalized, since it was paying as accepted code.
- A build that is pinned so is marked `inherited`. Two zones match inherited builds by the former fingerprint, since their jars may differ in what 0.5.0 did not hash. Matching all builds by it would let jobs move between really different ones.
- A worker of 0.5.0 still matches by the former fingerprint, and is as open to these bugs as it was.

## Cost

A worker needs as much temporary disk as its jars take. With several jars of jobs, it parses their classes and the libraries' once as it starts.

## An upgrade on real processes

Two zones of 0.5.0 had two kinds' jars, a second version, a library and a Node worker each. They were upgraded, finalized and restarted under 44 moves. All 18 jobs paid on after each of the ten stages, with the same amounts and no `code accept`. That was one run.
