# K18

**Found by** a reader of the project's own records (a model), in [shards.md](../shards.md): under overload each worker logged 165 lines a second.

**Cause.** It warned of every batch that the sink refused.

**Fix.** It warns once in ten seconds, which costs nothing.

**Test.** `WorkerTest.warnsOnceOfManyRefusalsAndPaysWhenTheyEnd` fails without it.
