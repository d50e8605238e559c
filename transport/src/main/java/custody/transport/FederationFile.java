package custody.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import custody.api.Caller;
import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import custody.api.SiteOrBuilder;
import custody.lineage.LineageException;
import custody.lineage.VerifierKey;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;

/**
 * The federation file and a site's {@code site.json}. Anything malformed is an {@link
 * IllegalArgumentException} that names the cause.
 */
public final class FederationFile {
  private static final int FORMAT = 1;

  private FederationFile() {}

  /** Puts the sink and the zones each in their place. */
  public static Federation of(Collection<Site> sites) {
    require(
        sites.stream().filter(site -> site.getName().equals(Caller.SINK)).count() < 2,
        "there are two sinks: keep one");
    return Shards.federationOf(sites);
  }

  public static Federation read(Path file) {
    var federation = Federation.newBuilder();
    parse(file, federation, () -> check(federation.build()));
    return federation.build();
  }

  public static Site readSite(Path file) {
    var site = Site.newBuilder();
    parse(file, site, () -> check(site.build()));
    return site.build();
  }

  public static void write(Path file, Federation federation) {
    check(federation);
    print(file, federation);
  }

  public static void writeSite(Path file, Site site) {
    check(site);
    print(file, site);
  }

  /** Throws unless the site's description is whole. */
  public static void check(Site site) {
    String name = Subjects.checkName(site.getName());
    if (Shards.isSink(name)) {
      var _ = Shards.including(name);
      require(!site.getWrittenOff(), "only a zone can be written off, not the sink");
    }
    // A sink has none until its description is first signed.
    if (!Shards.isSink(name) || !site.getRootKey().isEmpty()) {
      checkRootKey(site);
    }
    checkReplicas(site);
    try {
      Pem.certificates(site.getTlsAuthority());
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          "the tlsAuthority of " + name + " is damaged: copy it from the site's site.json", e);
    }
  }

  private static void checkRootKey(Site site) {
    try {
      var _ = VerifierKey.parse(site.getRootKey());
    } catch (LineageException e) {
      throw new IllegalArgumentException(
          "the rootKey of "
              + site.getName()
              + " is missing or damaged: copy it from the site's site.json",
          e);
    }
  }

  public static void checkReplicas(SiteOrBuilder site) {
    String name = site.getName();
    require(site.getReplicasCount() > 0, name + " has no replicas: list their addresses");
    var numbers = new HashSet<Integer>();
    var addresses = new HashSet<String>();
    var firstAddresses = new HashSet<String>();
    for (var replica : site.getReplicasList()) {
      require(
          replica.getNumber() > 0 && numbers.add(replica.getNumber()),
          "each replica of " + name + " needs a number of its own, from 1");
      require(
          addresses.add(Addresses.parse(replica.getAddress()).toString())
              && addresses.add(Addresses.https(replica.getAddress())),
          "replicas of %s collide at %s: each needs its port and the next one"
              .formatted(name, replica.getAddress()));
      require(
          firstAddresses.add(Addresses.first(replica)),
          "a replica of %s joined at %s, and is still known by that: choose another port"
              .formatted(name, Addresses.first(replica)));
    }
  }

  private static void check(Federation federation) {
    require(
        federation.getFormat() == FORMAT,
        "its format is %d, and this version reads %d".formatted(federation.getFormat(), FORMAT));
    checkSink(federation);
    var names = new HashSet<String>();
    for (var site : Shards.sitesIn(federation)) {
      check(site);
      require(names.add(site.getName()), site.getName() + " is listed twice: keep one");
    }
    for (var zone : federation.getZonesList()) {
      require(!Shards.isSink(zone.getName()), zone.getName() + " is listed among the zones");
    }
  }

  private static void checkSink(Federation federation) {
    List<String> shards = federation.getSinkShardsList().stream().map(Site::getName).toList();
    if (shards.isEmpty()) {
      require(
          federation.getSink().getName().equals(Caller.SINK),
          "it needs a sink, named \"sink\": add the sink's site.json");
      return;
    }
    require(!federation.hasSink(), "it has both a whole sink and shards: keep one or the other");
    List<String> expected = Shards.including(shards.getFirst()).sites();
    for (String shard : shards) {
      require(
          expected.size() > 1 && expected.contains(shard),
          shard + " is not one of the sink's shards: leave it out");
    }
    for (String shard : expected) {
      require(shards.contains(shard), "it lacks " + shard + ": add that shard's site.json");
    }
  }

  private static void parse(Path file, Message.Builder into, Runnable check) {
    String json = KeyFiles.read(file);
    try {
      ProtoJson.merge(json, into);
      check.run();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " is not valid: " + e.getMessage(), e);
    }
  }

  private static void print(Path file, Message message) {
    try {
      KeyFiles.write(file, JsonFormat.printer().print(message) + "\n");
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
