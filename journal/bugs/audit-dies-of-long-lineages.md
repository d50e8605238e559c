# audit-dies-of-long-lineages

**Found by** the tester of keys and evidence (a model).

**How it showed.** With 1,000 jobs of 774 hops the audit ran out of a 1 GiB heap.

**Cause.** It held 16 pages of 1,000 jobs at once, however many records those had.

**Fix.** `HeadPages` ends a page by the records that its heads promise, in proportion to the heap. `lineage where` and `export` use it too.

**Test.** `AuditorTest.longLineagesAreNotFetchedTogether`.

**Cost.** More calls when lineages are long. One lineage must still fit in the heap.
