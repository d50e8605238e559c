# K3

**Found by** a reader of the project's own records (a model), in [import.md](../import.md).

**How it showed.** A CSV file that was cut off inside its last cell imported as whole, so a job got the state `12` for `1250`, or a shortened id that a later import would double.

**Cause.** A last line with no line break was trusted, since RFC 4180 allows it and some tools write it.

**Fix.** That line is refused, and the error says to add a line break if the file is whole. A cut at the end of a row loses only rows, which importing the whole file adds.

**Test.** `RowFileTest.aFileThatIsCutInsideARowIsRefused` cuts two rows at every character. It failed before the fix. Five older samples, one of them in `ImportIT`, gained the line break.

**Cost.** A whole file with no final line break needs one more keystroke. The changelog has that step.

**A second look: does it refuse ordinary files?** Yes. Google Sheets [writes no final line break](https://github.com/uniVocity/univocity-parsers/issues/530), and nor do some editors. The rule stays, since the other choice is to pay a cut amount in silence, and the error now gives the command that mends the file.
It no longer refuses a Markdown table that ends with its closing bar. Sparing ignored columns too [was a mistake](import-takes-a-cut-file.md).

**Turned down.** The same bytes can be a whole file or a cut one, so any rule that accepts some of them accepts some cuts.
Trusting a last cell that is as long as the others takes `100` for `1000`. Trusting a closing quote takes `"{"` for `"{""owed"":1250}"`.
