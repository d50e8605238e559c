# undo-sent-to-the-sink

**Found by** `BadInputTest`, a few minutes after `UndoDrain` was added. No release had it.

**How it showed.** An operator who sent `UndoDrain` to the sink made its leader throw.

**Cause.** The call shared its line in `Access` with `SetSite`, which both kinds of site serve.

**Fix.** Only a zone serves it.

**Test.** `BadInputTest.nothingThrowsAndReplicasStillAgree` failed on 57 seeds.
