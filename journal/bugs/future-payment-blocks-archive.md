# future-payment-blocks-archive

**Found by** a tester (a model) who tried other systems' known bugs on this one.

**How it showed.** The sink's clocks were a year ahead for 4 s. `ledger archive --older-than 5s` then stopped at the first payment of those 4 s, and would have for a year. It exited with 0 and said nothing.

**Cause.** The archiver took the ledger's dates to rise only, and so took the first payment that looked too new for the end of the old ones.

**Fix.** A payment was made no later than any that follows it. So one that is dated after the sink's present takes the date of the next one that is not (`PaymentDates`). The search doubles its stride, so a day of wrong dates costs about 60 reads. The command also gives the date of the first payment that stays.

**Test.** `ArchiveTest.paymentsThatAreDatedInTheFutureHoldNoOlderOnesBack`, which fails when the archiver reads the payment's own date.

**The same kind elsewhere.** Nothing else in the sink searches the ledger by date. The off-site log goes by positions alone.

**Turned down.** Calling a payment old if any later one is. Clocks that were briefly behind would then free every young payment before them. Only a date in the future is known to be wrong.

**Left.** Once the present has passed a wrong date, that date is believed. The payments behind it then wait until it is as old as the limit. The command names the date.
