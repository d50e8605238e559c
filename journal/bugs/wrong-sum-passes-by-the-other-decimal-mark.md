# A wrong sum passes by the other decimal mark

**Found by** the tester of the operator's tools (a model).

**How it showed.** `--sum state=140050`, in cents, passed a file in euros with 100.25, 300.25 and 1000.00.

**Cause.** The column was added up with each decimal mark, and either sum would do. A mark for thousands could stand anywhere.

**Fix.** A mark for thousands stands only between whole groups of digits. `ColumnSum` keeps each reading that every cell allows. If two are left and they differ in any cell, as for `1,250`, it asks for `--decimal-mark`.

Letting the stated sum choose between the two was rejected. It is this very bug for a currency with three decimals.

**Tests.** `RowFileTest.aSumReadsAnAmountInOneWay` and `aSumAsksWhatAMarkBeforeThreeDigitsMeans`.

**Cost.** A column of whole amounts below a million, with marks for thousands, needs the option.
