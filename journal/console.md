# The console

## Where it runs

**Problem.** The console must be closed to strangers, and show every zone, though no zone trusts another
and nothing coordinates them.

| Option | Verdict |
| --- | --- |
| Each replica serves it, under mutual TLS | The operator must import a certificate into a browser, and a page from one zone would vouch for the others' lineages |
| Each replica serves it, with passwords | A second kind of identity, weaker than the first |
| `custody console` serves it on loopback, as an ordinary client | Chosen. No new trust, and lineages are checked on the operator's machine, by the code behind `custody lineage` |

Loopback is shared by every user and every open page, so it needs a secret. A cookie goes to all of a
host's ports, so the key lives in `sessionStorage` and travels in a header. That also ends forged
requests and DNS rebinding, with no check of `Host`. The link that opens the browser shows in `ps`, so
it holds a single-use ticket.

## No framework

The pages are ES modules, served as written, with JSDoc types checked by `tsc --strict`. A bundler would
make Node a need of `./custody demo`. Nodes are built, never parsed, and Trusted Types make the browser
refuse anything else. The one thing missed from a framework is keeping scroll, selection and animation
across a refresh, which is `patch`, 20 lines.

## Staying quick

- **A dead zone must not freeze the page,** since that is when people look. Each site's reading is cached
  and renewed in the background. `ConsoleIT` pauses a whole zone and watches the rest.
- **40 zones have 1,560 links.** Only the 100 busiest are drawn, and keys and proofs are cut from each
  reading. On 40 real zones making 12,000 moves a minute, one refresh was 900 KB, and took 523 ms to fetch and 72 ms to
  draw (`ConsoleBenchmark`, one run, at a load of 240 on 32 cores, so upper bounds). Links' carriers and histograms are since sent only
  for the site on show. On a quiet machine a refresh is now 390 KB, fetched in 109 ms and drawn in 48. A job of 5,000 hops is fetched and verified in 0.4 to 0.6 s.
- **5,000 hops are 10,001 records.** All are verified and sent without their proofs, and 50 are drawn.
  Pages were chosen over a virtual list, which needs rows of one height and so cuts reasons short.

## Telling the truth

An operator's trial found that the page could show all as well when it was not.

- **It had rules of its own.** It now only draws [the one verdict](health.md).
- **Old readings were dimmed and kept,** so "all are up" stayed legible after the console had stopped. They are now dropped. The
  exception is a dead zone's drains, kept and marked unknown: a drain that vanishes looks finished.
- **`patch` matched rows by position,** so when a zone in trouble moved to the top, the focused link became another zone's. Rows now have keys.

## A wrong guess

A test paused a zone that a job had visited, and expected "Incomplete". It got "Verified", rightly: both
ends of a hop keep its records, so only a job's Create is in one place alone.

## Testing bad days without a cluster

`ConsoleIT` and `ConsoleAlarmsIT` take about 350 s together, mostly to start clusters and break them. So `ConsoleServer` now takes
its readings from two functions, and `ConsolePagesIT` makes up the sites' answers as API messages. Its 11 tests take about 25 s.
They go through the real `Health`, JSON and pages. Hand-written JSON would have been simpler, but would not notice a renamed field.
They do not show that a real site fills those fields, which is left to each feature's own tests.

## Lateness

The sink's histogram counts from each replica's start, so after a week a bad hour would not move its p99. The page subtracts a reading
of the same leader from up to a minute before. That alone would look well while nothing is paid, since only paid steps are counted.
So a step that is overdue by 5 s replaces the percentile.
