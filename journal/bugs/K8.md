# K8: forged metrics, resumed sessions and strangers' connections

**Found by** reading this journal (a model). It has three parts.

## Forged metrics

**By label: fixed.** Reproducing it showed that no address need be taken over. `prometheus.yml` had `honor_labels`, so any site could send `site="z02"` and silence z02's alerts. The label now comes from the target.
`ForgedMetricsIT.aSiteCannotGiveItsMetricsAnothersName` shows it with a real Prometheus. It needs the new `prometheus.yml`.

**At another's host: fixed.** Prometheus trusts one bundle of all sites' authorities, and checks only the host's name. So a site that could answer at another's address gave itself a certificate for that, and was believed.
`federation targets` now writes copies of the authorities with name constraints, so each vouches only for its own replicas' hosts. Prometheus checks the constraints of a root but not its signature, and reads the bundle again by itself.
`ForgedMetricsIT.norIsItBelievedAtAnothersHost` failed before the fix. It needs nothing of the operator.

**On a host that both sites list: fixed.** A certificate names no port, and a scrape job has one bundle. One job for each site was turned down: Prometheus reads its jobs only at a start or reload, so a new zone would go unwatched, with no alert.
But it reads targets and bundles again by itself. So `prometheus.yml` has 16 spare jobs, and `federation targets` gives different ones to sites that share a host, or of which one lists a domain above the other's.
`ForgedMetricsIT.norAtAnothersPortOnAHostThatTheyShare` failed before the fix, and `ScrapeJobsTest` has the rule. An old `prometheus.yml` still scrapes every site, without this defence.

**Limit.** With over 16 sites on one host, the rest go to the job that trusts every site, and the command names them.

## A revoked certificate's session resumes: no harm

The handshake does resume, but nothing is served on it. Each gRPC call and each HTTP request checks the certificate, as a Raft socket does once its handshake ends. `ResumedSessionTest` shows it for gRPC; the others were read.

## A stranger uses up a port's connections: fixed

**How it showed.** 2,048 idle sockets made the HTTP port close every new one, probes and scrapes included. The gRPC port had no bound but the process's files.

**Fix.** `Strangers` bounds the sockets that have shown no certificate, and closes the oldest, as QUIC already did: 1,024 for HTTP and 8,192 for gRPC.

**Test.** `HttpListenerTest.strangersWhoSayNothingKeepNobodyOut`, which failed before the fix, and `StrangersTest`. The gRPC port was not flooded.

**Limit.** Someone who opens that many sockets within one handshake's time can still end it. Only a firewall stops that.
