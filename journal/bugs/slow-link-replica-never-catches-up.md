# slow-link-replica-never-catches-up

**Found by** the tester of storage (a model). A follower that lacked 3 MiB of log, behind a link of under 3 Mbit/s, was sent the same first batch for ever.

**Cause.** Between replicas a sign of life came only with each whole mebibyte, and pings wait behind it. So the leader took the link for dead after 2.5 s and dialled again. It is the mistake of [big-start-never-reaches-worker](big-start-never-reaches-worker.md), in other code.

**Fix.** Any read of the socket that ends no frame is a sign of life to both ends (`Connection.Progress`). Smaller parts would have done too, but every batch over their size would be copied once more.

**Test.** `ConnectionTest` failed before the fix. In the script the follower catches up in 33 s, of which the link needs about 31.

**Cost.** A small frame comes back for each such read. The frame is not new, so old replicas understand it. Progress shows by TLS records, so a link needs about 50 kbit/s.
