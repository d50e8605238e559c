# The image, the chart, and founding a site without a writable key directory

**Problem.** A trial as an operator found four things in the way of Kubernetes. Keys and data shared a directory. A mounted secret's mode was refused. The mark that lets empty replicas found a site came with the keys, which are mounted at every start. And an upgrade of 40 zones took about 1,640 commands.

## Founding

An empty replica must not vote unless the site is new, or it could help to lose committed entries.

| Option | Verdict |
| --- | --- |
| A value such as `found: true` | It stays in version control, and founds the site again after a lost volume |
| A hook of `helm install` that writes the mark | Some tools run that hook at every sync |
| `replica vouch --accept-risk` for each | It works, and teaches every new operator to accept a loss |
| **`replica found`** | It vouches only if every replica answers with term 0, and only while the operator still has the marks that `init` made. It then deletes them. It needed no new call or rule |

A recovered sink's mark can be a value, since it names its recovery. Once the off-site log has gone on, a replica ignores it and copies from the others.

## One StatefulSet for each replica

With one for the site, every pod would mount every replica's signing key, and one stolen pod could sign for the zone. `subPathExpr` hides the others, but such a mount gets no updates. Replicas' numbers are also never used again, so they are no ordinals.

The price is that Kubernetes cannot order their restarts. So they are `OnDelete`, and a loop over `replica may-stop` restarts them. That knows more than `/readyz` does: a follower is ready before it has caught up.
It asks that *every* other replica is well, and not only a majority. With five replicas, a majority would let a bad release stop two.

## Smaller choices

- A key may be readable by its group if root owns it and the process is not root. PostgreSQL has the same rule for its TLS key.
- `--bind` exists because a pod cannot listen on its load balancer's address.
- `kubectl create secret --from-file` skips folders, so signing keys are a second secret, mounted inside the first. The kubelet makes that mount point (`MakeNestedMountpoints`, read in its source).
- The image is made by `mmdebstrap` and `umoci`, and not from a Dockerfile, because our tests can run those two without a container runtime. Unpacked it has 560 MB, of which the start-up caches are 154.
- The package has the source. That was simpler than a list of the files that the manual links to, and adds about 10 MB with the Javadoc.

## The units

`systemd-analyze security` went from 8.5 to 1.7. No test runs systemd. We traced a local cluster's system calls once, and the filter allows each of them.
`ProcSubset=pid` is left out, since the sink reads its boot id. `MemoryDenyWriteExecute` would stop the JVM's compilers.
