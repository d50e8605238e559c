# import-doubles-ids-with-thousands-marks

**Found by** a tester (a model), on real processes. Rank 1.

**How it showed.** A spreadsheet saved the id `40012877` as `40,012,877`. Importing that file made every job again, and each paid twice.

**Cause.** The reader knew only `.0` and exponents as second spellings of a number.

**Fix.** It also refuses digits in groups, a leading apostrophe, and digits of another script. No count excuses those.

**Test.** `RowFileTest.noCountLetsInASecondSpellingOfAnId`.

**Cost.** A real id such as `555 123 456` must come as JSON Lines.

**What stays.** A sheet that drops leading zeros writes another good id, which nothing can tell from a new job.
