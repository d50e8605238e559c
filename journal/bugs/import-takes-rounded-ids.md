# import-takes-rounded-ids

**Found by** the tester of clients and connectors (a model).

**How it showed.** A list of long numeric ids passed through a tool that reads them as doubles, and was imported again. `1.2345678901234568e+17` became a second job, and both paid.

**Cause.** The check matched only Excel's `E+`.

**Fix.** It also matches a small `e`, Java's `1.2E17`, and `12345.0` as pandas writes a column with a gap. `12e45` is still an id, since it may be hexadecimal.
In JSON a number is refused, as an id or a state, unless it is whole and has at most 15 digits: `jq` and JavaScript round longer ones and write them with no exponent.

**Test.** Seven rows of `RowFileTest.refusesWhatItCannotBeSureOf`, which failed before the fix.

**Cost.** Long numeric ids in JSON Lines must be strings.

**What no rule can see.** A rounded id that CSV holds in plain digits, such as `123456789012345000`.

**Nearby.** Two of the tester's leads were mended with it. An id with a direction mark, a joiner beside ASCII or a trailing no-break space looks like another, and is refused (`JobDefaultsTest`). The first draft also refused U+202E, which `JobsIT` has in an id; it reverses the text, so nobody can miss it. The heading `label:` crashed the command.

**The tester of the fix** found that [a sign](import-still-pays-totals.md) hid a rounded id.
