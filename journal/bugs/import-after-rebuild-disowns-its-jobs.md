# An import after a rebuild disowns its jobs

**Found by** the tester who followed the manual (a model).

**How it showed.** A zone was destroyed, rebuilt and given its jobs back. The same file, imported again, called each of them "a job with another kind, labels or first state".

**Cause.** The zone had no Create to compare, and left `same` false.

**Fix.** It compares the kind and labels with the job's head. If they match it says `uncompared`, and the command says that the job is already there, but that its first state cannot be compared. It exits with 1, since running it again would not help.

**Test.** `RecoveredZoneTest.itSaysThatItCannotCompareTheRepeatOfACreateThatItHasForgotten`, and `UnknownAnswersTest`.
