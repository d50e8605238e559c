# K8: forged metrics, resumed sessions and strangers' connections

**Found by** reading this journal (a model). It has three parts, of which half of one is open.

## Forged metrics

**By label: fixed.** Reproducing it showed that no address need be taken over. `prometheus.yml` had `honor_labels`, so any site could send `site="z02"` and silence z02's alerts. The label now comes from the target.
`ForgedMetricsIT.aSiteCannotGiveItsMetricsAnothersName` shows it with a real Prometheus. It needs the new `prometheus.yml`.

**By address: open.** Prometheus trusts one bundle of all sites' authorities, so a site that can answer at another's address is believed (`ForgedMetricsIT.norIsItBelievedAtAnothersAddress`).
Its authorities are set for each scrape job, not for each target, and it reads its jobs only at a start or reload. One job for each site would end the forgery, but a new zone would go unwatched, with no alert, until somebody reloaded Prometheus.
That is the likelier harm, so it was not built. The fix left to try is for `federation targets` to write the jobs, with a systemd path unit that reloads Prometheus.

## A revoked certificate's session resumes: no harm

The handshake does resume, but nothing is served on it. Each gRPC call and each HTTP request checks the certificate, as a Raft socket does once its handshake ends. `ResumedSessionTest` shows it for gRPC; the others were read.

## A stranger uses up a port's connections: fixed

**How it showed.** 2,048 idle sockets made the HTTP port close every new one, probes and scrapes included. The gRPC port had no bound but the process's files.

**Fix.** `Strangers` bounds the sockets that have shown no certificate, and closes the oldest, as QUIC already did: 1,024 for HTTP and 8,192 for gRPC.

**Test.** `HttpListenerTest.strangersWhoSayNothingKeepNobodyOut`, which failed before the fix, and `StrangersTest`. The gRPC port was not flooded.

**Limit.** Someone who opens that many sockets within one handshake's time can still end it. Only a firewall stops that.
