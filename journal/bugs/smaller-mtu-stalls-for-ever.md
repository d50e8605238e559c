# smaller-mtu-stalls-for-ever

**Found by** the tester of links (a model). A cut healed by a route that dropped packets of over 1,200 bytes in silence. Ten sealed jobs ran nowhere a minute later, though TCP worked.

**Cause.** Only the handshake tested the path with full packets. After it any report showed the link to be alive, and probes and heartbeats are small.

**Fix.** Once the oldest piece has been sent eight shards and got no further for 2 s, every datagram is padded to full size (`Blockage`). On such a path the link then falls silent, and the usual fallback to gRPC follows. When full packets pass again, it resumes.
We did not close the connection at that point, because a receiver with no room also reports no progress, and a wrong guess would then drop all of its calls.

**What failed.** The first version made `anOverflowDoesNotFeedItself` fail: in an overflow a piece is often unlucky for 2 s, and the padding added to the load. Now any piece with shards as big that gets through clears the doubt.

**Test.** `CodedLinkTest.aPathThatDropsOnlyBigDatagramsFallsSilentUntilItIsMended` failed before the fix. In the script the moves end 12 s after the heal.

**Cost.** A new field in `Datagram`, which older releases ignore. While a receiver has no room, its sender's small datagrams are padded for nothing.

**The tester of the fix** (a model) found nothing. With big datagrams dropped from workers to the sink, payments were back in about 10 s, after one needless handover.
