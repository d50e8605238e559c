package custody.transport;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import custody.api.Caller;
import custody.api.Site;
import custody.lineage.Authorities;
import custody.lineage.Descriptions;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Says who holds a certificate. A certificate counts only if the site that it names issued it, so
 * no site can mint another's identity.
 */
public final class Trust {
  /** In the reason for refusing a certificate that a newer description of its site might allow. */
  public static final String NEWER_AUTHORITY = "Its authority may be a newer one";

  /** When a certificate that is near its end expires. */
  public record Expiry(Caller holder, Instant time) {}

  private record Issued(X509Certificate certificate, String authorities) {}

  /** When a certificate was first found valid, by each clock. */
  private record Verified(Instant time, long nanos) {}

  private static final Duration RENEW_WITHIN = Duration.ofDays(30);

  /** Null for the JDK's choice. */
  private static volatile @Nullable String signatureProvider;

  private final Function<String, @Nullable Site> sites;
  private final @Nullable String ownSite;
  private final InstantSource wall;
  private final LongSupplier nanos;

  // A P-256 check in Java costs more than the rest of a handshake.
  private final Cache<Issued, Verified> verified =
      CacheBuilder.newBuilder().maximumSize(4096).build();

  // An open connection's certificate is seen again every half minute.
  private final Cache<Expiry, Boolean> expiring =
      CacheBuilder.newBuilder().maximumSize(1024).expireAfterWrite(Duration.ofMinutes(1)).build();

  Trust(Function<String, @Nullable Site> sites, @Nullable String ownSite) {
    this(sites, ownSite, InstantSource.system(), System::nanoTime);
  }

  Trust(
      Function<String, @Nullable Site> sites,
      @Nullable String ownSite,
      InstantSource wall,
      LongSupplier nanos) {
    this.wall = wall;
    this.nanos = nanos;
    this.ownSite = ownSite;
    this.sites = sites;
  }

  /** Trusts this description alone. */
  public static Trust of(Site site) {
    return new Trust(name -> name.equals(site.getName()) ? site : null, null);
  }

  /** Has the provider check certificates' signatures. It is the last choice for all else. */
  static void checkSignaturesWith(Provider provider) {
    Security.addProvider(provider);
    signatureProvider = provider.getName();
  }

  /** Who is at the far end of the session, if they are still trusted now. */
  public Caller identify(SSLSession session) throws CertificateException {
    return identify(certificateOf(session), null);
  }

  /**
   * The same, but takes a removed replica of this replica's own site too. It must hand over and be
   * told of its removal, so Raft is its judge.
   */
  Caller identifyForRaft(SSLSession session) throws CertificateException {
    return identify(certificateOf(session), ownSite);
  }

  /** Whether it is a worker of this replica's site, whom only an older authority vouches for. */
  boolean isOutdatedWorker(SSLSession session) throws CertificateException {
    Caller caller = identify(session);
    if (caller.role() != Caller.Role.WORKER || !caller.site().equals(ownSite)) {
      return false;
    }
    try {
      var listed = Pem.certificates(requireNonNull(sites.apply(caller.site())).getTlsAuthority());
      checkIssuer(certificateOf(session), caller, Pem.of(listed.getLast()));
      return false;
    } catch (GeneralSecurityException _) {
      return true;
    }
  }

  /** Throws unless the sites that share this view will believe these credentials. */
  public void check(Credentials credentials) throws CertificateException {
    identify(credentials.certificate(), null);
  }

  /** What is due to be renewed: these credentials, and their site's that were seen just now. */
  public List<Expiry> expiring(Credentials own) {
    noteIfExpiring(own.certificate(), own.caller());
    return expiring.asMap().keySet().stream()
        .filter(it -> it.holder().site().equals(own.caller().site()))
        .toList();
  }

  public boolean accepts(Credentials credentials) {
    try {
      check(credentials);
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  /** For a server: accepts any holder from any known site. */
  public X509ExtendedTrustManager ofClients() {
    return new Manager(null, null);
  }

  /** For a client: accepts only that site's present replicas, whatever their host names. */
  public X509ExtendedTrustManager ofReplicas(String site) {
    return new Manager(site, null);
  }

  /** For a client: accepts only the one replica, so that no other can pass for it. */
  X509ExtendedTrustManager ofReplica(String site, String name) {
    return new Manager(site, name);
  }

  private static X509Certificate certificateOf(SSLSession session) throws CertificateException {
    try {
      return (X509Certificate) session.getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      throw new CertificateException("no certificate was presented", e);
    }
  }

  private Caller identify(X509Certificate certificate, @Nullable String judgedByRaft)
      throws CertificateException {
    var caller = Subjects.claimedBy(certificate);
    var site = sites.apply(caller.site());
    if (site == null) {
      throw new CertificateException(
          "the certificate of %s is from a site that is not in the federation".formatted(caller));
    }
    if (site.getWrittenOff()) {
      throw new CertificateException(
          "the certificate of %s is from a zone that is written off".formatted(caller));
    }
    if (!caller.site().equals(judgedByRaft) && isRemoved(caller, site)) {
      throw new CertificateException(
          "%s was removed, and is not a present member of its site: stop it".formatted(caller));
    }
    checkDates(certificate, caller, nowFor(certificate, caller));
    checkIssuer(certificate, caller, site.getTlsAuthority());
    noteIfExpiring(certificate, caller);
    return caller;
  }

  /** No number is used twice, so a higher one is a newcomer's, whose description is on its way. */
  private static boolean isRemoved(Caller caller, Site site) {
    int number = Subjects.replicaNumber(caller);
    return Descriptions.hasRemoved(site, number);
  }

  /**
   * The time by which a certificate is judged. One that was found valid ages no faster than the
   * monotonic clock runs, and never grows younger, so setting the wall clock locks nobody out.
   */
  private Instant nowFor(X509Certificate certificate, Caller holder) {
    Site site = sites.apply(holder.site());
    Verified first =
        site == null
            ? null
            : verified.getIfPresent(new Issued(certificate, site.getTlsAuthority()));
    if (first == null) {
      return wall.instant();
    }
    Instant counted = first.time().plusNanos(nanos.getAsLong() - first.nanos());
    return wall.instant().isBefore(first.time())
        ? counted
        : Comparators.min(counted, wall.instant());
  }

  private void noteIfExpiring(X509Certificate certificate, Caller holder) {
    if (expiresSoon(certificate, nowFor(certificate, holder))) {
      expiring.put(new Expiry(holder, certificate.getNotAfter().toInstant()), true);
    }
  }

  /** TLS tells the far end which of these two it was. */
  static void checkDates(X509Certificate certificate, Caller caller, Instant now)
      throws CertificateException {
    try {
      certificate.checkValidity(Date.from(now));
    } catch (CertificateExpiredException _) {
      throw new CertificateExpiredException(
          "the certificate of %s expired at %s: renew it, or check the clock"
              .formatted(caller, certificate.getNotAfter().toInstant()));
    } catch (CertificateNotYetValidException _) {
      throw new CertificateNotYetValidException(
          "the certificate of %s is not valid until %s: check the clock"
              .formatted(caller, certificate.getNotBefore().toInstant()));
    }
  }

  static boolean expiresSoon(X509Certificate certificate) {
    return expiresSoon(certificate, Instant.now());
  }

  private static boolean expiresSoon(X509Certificate certificate, Instant now) {
    return certificate.getNotAfter().toInstant().isBefore(now.plus(RENEW_WITHIN));
  }

  private void checkIssuer(X509Certificate certificate, Caller caller, String authorities)
      throws CertificateException {
    var issued = new Issued(certificate, authorities);
    if (verified.getIfPresent(issued) != null) {
      return;
    }
    try {
      var anchors = Pem.certificates(authorities).stream().map(ca -> new TrustAnchor(ca, null));
      var parameters = new PKIXParameters(anchors.collect(toSet()));
      parameters.setRevocationEnabled(false);
      parameters.setSigProvider(signatureProvider);
      var path = CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificate));
      CertPathValidator.getInstance("PKIX").validate(path, parameters);
      verified.put(issued, new Verified(wall.instant(), nanos.getAsLong()));
    } catch (GeneralSecurityException e) {
      long newest =
          Authorities.newestGeneration(Site.newBuilder().setTlsAuthority(authorities).build());
      boolean isOlder = Authorities.generation(certificate.getIssuerX500Principal()) < newest;
      throw new CertificateException(
          "the certificate of %s is not from an authority that the federation lists for %s. %s"
              .formatted(
                  caller,
                  caller.site(),
                  isOlder
                      ? "Its authority is an older one: renew it"
                      : NEWER_AUTHORITY + ": update the federation file"),
          e);
    }
  }

  private final class Manager extends X509ExtendedTrustManager {
    private final @Nullable String dialled;
    private final @Nullable String name;

    Manager(@Nullable String dialled, @Nullable String name) {
      this.name = name;
      this.dialled = dialled;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      try {
        identify(chain[0], ownSite);
      } catch (CertificateException e) {
        Denials.log(String.valueOf(e.getMessage()));
        throw e;
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      var server = identify(chain[0], name == null ? null : ownSite);
      if (server.role() != Caller.Role.PEER || !server.site().equals(dialled)) {
        throw new CertificateException(
            "%s answered, and is not a replica of %s: check the addresses in the federation file"
                .formatted(server, dialled));
      }
      if (name != null && !server.name().equals(name)) {
        throw new CertificateException(
            "%s answered at the address of %s: check the addresses in the federation file"
                .formatted(server, name));
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    // Naming none keeps the handshake small, and tells a stranger nothing of the federation.
    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
