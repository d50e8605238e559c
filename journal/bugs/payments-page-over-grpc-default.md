# payments-page-over-grpc-default

**Found by** the tester of load (a model), on real processes.

**How it showed.** A gRPC client with default settings got no page of big payments.

**Cause.** A page ended only after it had passed 4 MiB, which is that client's limit.

**Fix.** It ends once it has passed 3 MiB. A payment has at most 64 KiB of effects.

**Test.** `LongReadsTest.everyPageFits…` failed before the fix.

**Cost.** Blocks of new archive files are as much smaller.

No tester has tried the fix yet.
