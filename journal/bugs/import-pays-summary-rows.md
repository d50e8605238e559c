# import-pays-summary-rows

**Found by** the tester who worked from public reports about other systems (a model).

**How it showed.** Ten flawed files imported with exit 0, and the wrong jobs paid. `move --file` also refused an undo file with the id `1e+5`.

**Cause.** Totals were found only by exact sums, and never among ids that are numbered alike. Other rules looked at one row alone.

**Fix.** No rule knows a word of any language.

| Rule | Catches |
| --- | --- |
| A row that is like no other is doubted if a number of its is a sum of the rows above, below or all around, as a sheet would show it | Rounded totals, credits in brackets, and a pivot table's subtotals |
| A last such row is also doubted for their mean or count, if no other row has that number | Averages and counts |
| A numbering is doubted if its first two rows are both sums | `Total-Q1`, `Total-Q2` |
| A last id that counts the rows is doubted unless it goes on from the id above | `2;700` below `1002` |
| A last id is the only number or date among the ids | The date of an export |
| One row alone has the cell `job`, or one in which that follows a digit | A second header with unknown columns, and `loan-2job` from files that were joined |
| Two or more digits lie past the 15th, and all are zeros | Rounded ids |
| A quoted cell that spans lines begins and ends where a cell would end | Ditto marks |
| The last row has as many cells as all above it | A Markdown table that was cut |
| An unquoted id under a lone heading has no separator | `s-1;300` |

`move --file` asks the sink about an id that looks rounded, and takes it if there is such a job.

**Test.** New cases in `RowFileTest`, of files that must be refused and of files that must be read.

**Cost.** A rare good file is refused, such as three one-word ids of which the last owes the mean. The message says to use JSON Lines.

**Turned down.** Refusing a last line with no line break, since such files are ordinary. Doubting a mean in any row: in a column of small numbers, most files have one.

**What no rule can tell.** A cut inside the last cell, a one-word note with no numbers among one-word ids, and one rounded id. Each is, byte for byte, a good list of other jobs.

**The tester of the fix** (a model) gave 6,960 made-up files to the reader. All 1,200 with a total were refused. So were 85 of the 5,760 good ones, against 27 in 0.4.0: unsorted numeric ids whose last is near the count of rows, a date that is the mean of the others, and small numbers beside UUIDs.
