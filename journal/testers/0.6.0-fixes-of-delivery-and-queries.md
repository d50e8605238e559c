# The fixes to delivery and queries

By the tester of the fixes to delivery and queries (a model), on real processes of e7c190f1. The machine was very busy.
The commits were b17ef38b, 706be56a, 6bde1848, 5344f65a, cd493753, 34144d94 and 2e32c8f3. I made 19 runs, each with one zone and a sink of three replicas.

## Finds

Each showed in two runs of two, and passed in one run with its trigger left out.

| Find | Rank | What happens | Cause |
| --- | --- | --- | --- |
| `limit-on-payments-starves-delivery` | 2 | The bank takes 400 payments a second, and answers 429 to more. After an outage of 15 s it got under 40 of 200 a second. The deliverer of 0.5.0 caught up in 10 s | b17ef38b. A batch of 500 never fits, and only 413 shrinks batches |
| `one-payees-retry-after-stops-all-delivery` | 2 | One payment draws 503 with a `Retry-After` of 30 s or 10 s. Other jobs got 0 and 3 of about 2,030 payments through in 101 s. With 0.5.0 they kept up | b17ef38b. About twelve refusals single a batch out, and each stops everything for the whole wait |
| `stopped-queries-leak-their-copies` | 2, narrow | A job has a table of 100 MB and an idle thread. After eight queries that loop, sound queries fail, and then the worker exits | 706be56a. Each stop loads the build again, and the thread keeps the old copy |
| `resaved-milliseconds-pay-twice` | 1, narrow | The key `2027-01-10 14:45:30.123` comes again as `45:30.1`, and 600 is paid of 300. I typed that form from my knowledge of Excel, and ran no spreadsheet | `CellValue` gives it no value |
| `sick-address-of-the-bank-is-kept` | 3 | One address answers 503, or in the second run hangs. The sound one got nothing in 70 s | `BankAddresses` never forgets its last good address, and any status makes one good |

## What held

- For 90 s a bank answered 403, 413, 429, 500, 502 and `retry`, hung, and dropped replies. Deliverers and the sink's leader were killed and frozen. In one run, all 53,608 payments arrived in order and unchanged. Live jobs heard each of 967 rejections once.
- Five queries filled the default heap, with texts, lists and one huge array. Each failed, and the worker lived.
- An address that resets its connections was left within 1 s.

## Changed tests

These verdicts are from reading the changes.

| Test | Verdict |
| --- | --- |
| `HttpBankTest` | Stricter. It names the exact results |
| `DelivererTest` | Stricter. Two known bugs must now pass |
| `DeliveryTest`, with its simulated bank and deliverer | As strict. The lag of other jobs is read from the ledger, and three seeds are new |
| `JobLoaderTest` | As strict, but for one helper. Since 706be56a `Read.size` calls `findResource`, not `getResourceAsStream`. That seems to keep the test's own class path out of the comparison, and each expression is still compared. The list of changed tests lacks it |
| `FingerprintsTest` | The same. One argument is new |
| `SavedAgainTest` | Stricter. Every old case stays |
| The seven earlier scripts on these bugs, and their bank's library | Unchanged |

## Leads

- I only read 6bde1848, 5344f65a and cd493753, and saw no fault. I ran nothing against them.
- A rate limit can leave one open request. A hanging payee would then take it for a whole timeout.
- A released step forgets its refusals in each round, so one that draws `Retry-After` may stop delivery again and again.
- A class that registers an MBean, or takes a lock as it starts, may never load for queries.
- An honest query that makes much garbage may be stopped on a worker that is over 60% full.
- Keys such as `5%`, `(100)` and `10 AM` are not compared.
