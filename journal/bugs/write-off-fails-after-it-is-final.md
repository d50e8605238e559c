# write-off-fails-after-it-is-final

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** With a read-only federation file, the command made the write-off final, printed no list, and exited as if refused.

**Cause.** It edited the file before it printed.

**Fix.** It prints the list first. If the file cannot be written, it says that the list is whole, and exits with 3.

**Test.** `WriteOffIT` asks for the list with a file that cannot be locked. The failure was seen with the script, and not in that test.

**Cost.** None.

No tester has tried the fix yet.
