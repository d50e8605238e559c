# halted-sink-said-to-pay

**Found by** a model that followed the manual as a new operator. A wrong answer.

**How it showed.** A sink with a database was restored from a backup. `status` said that it had halted, and on the next line "it pays, but cannot feed its database".

**Cause.** The database's two warnings assumed that the sink pays. One had an exception for a sink that waits, and neither had one for a halt or for wrong clocks.

**Fix.** They say "it pays" only if the sink has not halted, does not wait and trusts its clocks.

**Test.** `HealthTest.aSinkThatPaysNothingIsNotSaidToPay` failed before.
