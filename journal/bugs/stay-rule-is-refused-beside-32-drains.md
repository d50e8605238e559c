# A `stay` rule is refused beside 32 drains

**Found by** the tester of the core (a model), by reading.

**How it showed.** With 32 drains unfinished, `policy set` refused a `stay` rule. Other zones' undos counted too, so they could keep a zone from enforcing its rules or being drained.

**Cause.** One limit covered all three sorts.

**Fix.** From format 8 each sort is counted apart.

**Test.** `ManyDrainsTest`.
