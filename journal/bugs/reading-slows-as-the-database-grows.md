# The manual's query slows as the database grows

**Found by** a reviewer (a model). With 13 million steps the query read 3,300 rows a second.

**Cause.** The planner could not see the range's end, and expected a share of the whole table. Past a certain estimate, PostgreSQL compiles a query at every call.

**Fix.** The query counts through the page's sequences with `generate_series`, whose estimate is fixed. Readers must take the new query from the manual.

**Test.** `PostgresFaultTest.theEstimatedCostOfTheManualsQueryDoesNotGrowWithTheTables`.
