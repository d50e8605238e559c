# An import doubles ids that lost their zeros

**Found by** the reader of the project's records (a model).

**How it showed.** A spreadsheet saved `00412877` as `412877`. Imported again, with the true count and sum, the file paid 3,100 of 1,700.

**Cause.** The two are different ids, and nothing in one file shows that.

**Fix.** Before it creates anything, the command compares each id that is a number with those in use. Two spellings of a value need one that begins with a zero, so it lists just those jobs, and looks up the plain forms. `--new-numbers` overrules it.

Keys have the same fault, and are compared with the job's history. Two other ways were rejected. Hashing a key without its zeros would miss those sent before the upgrade, and pay them again. Refusing every key with a leading zero would refuse most banks' references.

**Test.** `SavedAgainTest`.

**Cost.** A file with numbers for ids needs every shard to answer. One with numbers for keys reads each job's inbox and last 10,000 steps, which only an operator may. An older key is not compared.
