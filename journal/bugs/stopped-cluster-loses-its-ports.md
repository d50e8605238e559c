# stopped-cluster-loses-its-ports

**Found by** CI. Rank 3. Earlier releases have it too.

**How it showed.** `RestartIT` killed every process of its cluster, and `custody up` then failed with "Address already in use". It had passed on that commit before.

**Cause.** Local clusters take their ports from 256 blocks, and claim a block by listening on its first port. `custody up` exits, so from then on only the running replicas kept others away. While they were down, a new cluster could draw the block, or be probing its ports.
The log does not say who had the port, but five tests run at once and nothing else uses that range.

**Fix.** A cluster that outlives its command leaves a link to its plan file for each block, in the temporary directory. Such a block is drawn only when no other is left. Deleting the cluster leaves the link dangling, which frees the block.
`WorkerProcessIT` took ephemeral ports and gave them back before its workers used them, and now uses these blocks too.

**Test.** `LocalClusterTest.nobodyIsGivenTheAddressOfAClusterThatIsDown` failed before the fix.

**Turned down.** Holding the claims in the tests alone would have left users with the bug. A loopback address for each cluster works only on Linux.

**Cost.** Up to 256 links. They keep nothing from another user's clusters, and none is left once the temporary directory is emptied, until the next `custody up`.
