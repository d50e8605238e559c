# A file's owner states its count

**Problem.** The reader guessed which rows are totals and notes, and the guesses failed both ways. `TOTAL2027` below `LN20411` [became a job and paid](bugs/import-pays-a-lettered-trailer.md), and one good file in eight with named ids was refused. The only way out was JSON Lines, which a spreadsheet cannot write. [Three rounds](import.md) of new patterns had only moved the error.

| Option | Why not, or why |
| --- | --- |
| More patterns | Some good and bad files have the same bytes |
| Require a count | It is the safest, but breaks every script that imports a file |
| Vouch for lines by number | The option would be copied from the error, and finds nothing that the guesses miss |
| **An optional count, and control sums** | Banks keep both. A count also finds what no guess can: a lost row, or a note that looks like a job |

**The rule.** A wrong `--count` or `--sum` refuses the file. A right count ends every doubt about totals, notes and titles. It does not excuse a second spelling of an id (a number format, markup, or a header joined to it), since that adds no row.

**No figure to copy.** A refusal says `--count N`, with the letter, and says to take N from the file's source. A mismatch says "more" or "fewer", and names the doubtful lines. The file's own count would include its trailer.

**The guesses that stay,** for files with no count:

- Only the state is an amount. Other columns count only where there is no state, and ignored ones never.
- Ids with the same first word, or plain numbers, are a series. This replaces the two systems of numberings and shapes, and the rule about a numbering's first two rows.
- The last row is in doubt, whatever its id, if it has the sum or the count of three or more rows, or alone has no amount. So is one that ends a single series and is not in it.
- `job send --file` uses the same reader. A key belongs to its job. A row that names its job is doubted only for summing up three or more rows, since `refund-1,140` below invoices of 100 and 40 is ordinary.

`Totals`, `Notes`, `Oddities` and `Amounts` have about 400 lines, where the first three had 460. The options take 74 more.

## Measured

A model wrote two generators of files, with different ids, amounts, labels and flaws. The rules were tuned on the first. The second has ten kinds of id, 4 to 300 rows, and up to two labels.

| Files of the second generator | 0.4.1 | Now | With `--count` |
| --- | --- | --- | --- |
| Good ones refused, of 10,000 | 278 | 93 | 0 |
| Bad ones read, of 7,000 | 2,522 | 1,355 | 0 |
| Of 3,000 that end with a sum, a count or both | 547 | 0 | 0 |
| Of 1,000 with subtotals | 215 | 39 | 0 |
| Of 1,000 that end with a sign-off or a date | 348 | 0 | 0 |
| Of 1,000 that end with a hash total, which is no sum of amounts | 436 | 318 | 0 |
| Of 1,000 that begin with a balance brought forward | 976 | 998 | 0 |

Its first run, which nothing had been tuned to, gave 96 and 1,699, against 286 and 2,470 for 0.4.1. That run showed two gaps: a last row with no amount, and a large amount under a numeric id. The table is of a new seed after those were closed, so its files are new but its generator is not.

**What got worse.** 56 of those bad files are read that 0.4.1 refused, and 31 good ones are refused that it read. On the first generator, 7% of lists of IBANs are now refused, and 6% of mixed products, where 0.4.1 refused 0 and 3%. Such a file is short, and its last id begins unlike the others.

**What no guess can see.** A row with a plausible id and amount is a job, unless a count says otherwise. The manual therefore tells every user to give one.

**Files as other tools save them.** Two samples were saved again in 101 ways, and read with and without a count. With none, no id was misread. With one, an id that someone had typed a word into, `about 40012877`, was read as it stands: a count vouches for ids such as `Total Energies`, and cannot tell the two apart.

**Wrong guess.** Asking a subtotal in a series to sum three rows doubled the subtotals that were missed. Only a row beside its like now gets that benefit.
