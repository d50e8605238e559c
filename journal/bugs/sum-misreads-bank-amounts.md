# `--sum` misreads banks' amounts

**Found by** the tester who worked from public exports (a model).

**How it showed.** `.47` counted as 47, `30.00 DR` and `–30.00` as 30, and `30.-` as -30. The true sum was refused with no line named, and the false one passed.

**Cause.** `Amounts` allowed any twelve characters on each side of the digits, dropped them, and took any hyphen for a minus.

**Fix.** An amount is a number, at most one sign, and at most one currency symbol or ISO 4217 code. Any other cell is refused by its line.

**Tests.** `RowFileTest.aSumReadsAnAmountInOneWay` and `aSumRefusesTheLineOfAnAmountThatItCannotRead`.

**Cost.** A column with units such as `zł` or `kr` cannot be summed, since nothing tells them from `k` or `DR`.
