# `.pgpass` is ignored with two hosts

**Found by** the tester of clients (a model). The manual's own set-up could not log in, where `psql` could.

**Cause.** The driver looks `db1,db2` up in `.pgpass` as one host's name. No test used that file.

**Fix.** `Connector` makes a URL for each host and tries them in turn. Each still has to be the primary. A failure gives every host's reason.

**Test.** `PostgresFaultTest.eachHostsPasswordIsLookedUpByItself`.

**Cost.** None.

**The tester of the fix** (a model) used a URL with two hosts, and found nothing.
