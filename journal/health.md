# Health

## One verdict

**Problem.** Release 0.2.0 judged health three times: in `status`, in PromQL and in the console's JavaScript. They
disagreed. A zone was green in the console while `status` asked for attention. A zone whose tokens were absent ran none of
its new jobs, and all three said that it was well. A zone that was wholly down opened three tickets and paged nobody, since
`max(leading) == 0` is empty, and not true, once the series have gone stale.

| Where the verdict is made | Verdict |
| --- | --- |
| Three sets of rules, held together by tests | That is how they drifted |
| In the leader, as a field of `ZoneInfo` | A site with no leader has no verdict, and that is the worst case |
| A pure function of what the replicas and the leader say, run by whoever asked | Chosen: `Health` |

`status` and the console ask every site and call it. For a scrape, a site's leader asks its siblings the same question,
calls it, and exports one series for each kind of problem. So three alert rules replace fourteen, and a new check pages with no
change to anyone's rules. A site with no leader exports no verdict, so one rule stays outside the function: targets that have
no leader among them. Followers export none either, since one that is cut off would page for a site that is well.

The price is two TLS handshakes for each scrape of a leader. A leader cannot compare its view with other sites', so `status`
finds half-made changes that the alert does not. Trends (slow handoffs, late payments) stay in PromQL: one reading cannot
judge them, and `status` would stay red after an outage for as long as jobs catch up.

**Causes and symptoms both.** Counting the replicas that hold a key of the roster warns a quiet zone before anything is
stuck. But each replica tries only its newest key, and the roster may list an older one. So the leader also reports how long it
has waited for a quorum's signatures, which is true whatever the cause. The same goes for the sink: the leader times one
unconfirmed record at a time. That finds whatever holds up all of them, at no cost to a move, and can miss a lone job that is stuck.

**A silent link only warns.** Moves over it cannot finish, but their jobs keep paying, and one dead zone among 40 would page 40
operators. The dead zone pages its own, and a sealed job that waits pages its sender's.

## Certificates

Workers could report their own expiry, but that changes the worker protocol, and misses people. A replica sees every certificate
at the handshake, and checks each open connection twice a minute, so it remembers those near their end for a minute.

A first draft would have warned for up to 30 days after a renewal, because a worker's open connection still shows the old
certificate. So a process now closes a connection on which it showed one that is near its end and has been replaced. Expired
certificates are logged and not listed: they are refused before their holder has proved that it has the key.

## The log of calls

A call is logged when it arrives as well as when it ends, since a leader can die between the commit and the reply. Creates,
moves and retirements are not logged: their signed records name the caller, and there are 500 a second. Denials are logged once in
10 s for each caller and call, with a count, so that a revoked worker that redials cannot fill the disk.

## HTTP on Netty

**Problem.** The JDK's server does not read a connection while its handler runs, so it never learns that a caller has hung up.
A client that timed out and repeated its moves to a dark zone held all 512 slots of a healthy leader, whose `/healthz` then gave no
answer for 35 s of a 60 s cut. That server also looks up each caller's name before the handshake, and takes its limits from global properties.

Netty's codec keeps reading, and a closed connection interrupts its call. Connections, bodies and unread answers each have a
budget in all and one for each certificate. Netty's own aggregator was not used, since it has a limit for one message and none
for many. The size of a page is known only once it is in memory, so eight are fetched at a time. The listener has its own thread:
a storm of handshakes must not delay moves.

## Prometheus

The documented set-up trusted one site's authority, and reached 3 of 12 replicas. One scrape job for each site would trust
least, but each new zone would need a reload. Prometheus reads a list of targets and a bundle of authorities again by itself, so one
command keeps those two files in step with the federation file. The price: a site that could take over another's address could
forge that site's metrics.

## A token that comes back

SoftHSM looks for tokens only in `C_Initialize`, so a token that was absent at first use stayed absent. A failure to open a session now
finalizes the library and initializes it again. That ends the sessions of other keys, whose handles may then be given out anew, so every use
of a library is under one lock, and a session knows which initialization it is from.
