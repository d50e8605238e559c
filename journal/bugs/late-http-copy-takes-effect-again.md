# late-http-copy-takes-effect-again

**Found by** the tester of the fixes to calls (a model). Rank 1.

A late copy of an answered call still took effect over HTTP and unary gRPC. It has the cause, fix and tests of [answered-call-takes-effect-again](answered-call-takes-effect-again.md), whose first fix covered only numbered streams.

**Test.** `PlainGrpcIT.aUnaryCallThatMayBeALateCopyIsObeyedOnlyIfItsCallerRepeatsIt` and `soIsOneOverHttp`.
