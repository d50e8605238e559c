package custody.lineage;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import custody.api.Member;
import custody.api.Site;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A site's description, as its root key signs it.
 *
 * <p>The signature is a line ahead of the PEM in {@code tls_authority}, where RFC 7468 allows any
 * text. A field of its own would break the programs that read the federation file strictly. For the
 * same reason, a line there says where each removed replica that had moved was last.
 */
public final class Descriptions {
  private static final String LABEL = "Signature of this site's description: ";
  private static final ByteString CONTEXT = ByteString.copyFromUtf8("custody-site/v1\n");
  private static final Pattern MOVED =
      Pattern.compile("Removed replica (\\d{1,9}) had moved from (\\S+) to (\\S+)\n");
  private static final Pattern USED =
      Pattern.compile("Replica numbers are used up to (\\d{1,9})\n");

  private Descriptions() {}

  /** No number is used twice, so a higher one is a newcomer's, whose description is on its way. */
  public static boolean hasRemoved(Site site, int number) {
    return number > 0
        && number <= highestNumber(site)
        && site.getReplicasList().stream().noneMatch(it -> it.getNumber() == number);
  }

  /** Unsigned. Raft may go on counting that replica, and knows only the address it joined at. */
  public static Site without(Site site, Member replica) {
    var next = site.toBuilder().removeReplicas(site.getReplicasList().indexOf(replica));
    if (!replica.getFirstAddress().isEmpty()) {
      next.setTlsAuthority(
          "Removed replica %s had moved from %s to %s\n%s"
              .formatted(
                  replica.getNumber(),
                  replica.getFirstAddress(),
                  replica.getAddress(),
                  authorities(site)));
    }
    return next.build();
  }

  /** The replicas that it lists, and then the removed ones that had moved. */
  public static Stream<Member> located(Site site) {
    return Stream.concat(
        site.getReplicasList().stream(),
        movedLines(site)
            .map(line ->
                Member.newBuilder()
                    .setNumber(Integer.parseInt(line.group(1)))
                    .setFirstAddress(line.group(2))
                    .setAddress(line.group(3))
                    .build()));
  }

  /** Unsigned, and with no authority but this one. */
  public static Site withAuthority(Site site, String pem) {
    return site.toBuilder()
        .setTlsAuthority(
            Stream.concat(usedLines(site), movedLines(site))
                    .map(MatchResult::group)
                    .collect(joining())
                + pem)
        .build();
  }

  /** Unsigned. It says what {@code highest_number} would, in a form that 0.2.0 can read past. */
  public static Site withNumbersUsed(Site site, int highest) {
    return site.toBuilder()
        .setTlsAuthority("Replica numbers are used up to " + highest + "\n" + authorities(site))
        .build();
  }

  private static Stream<MatchResult> usedLines(Site site) {
    return USED.matcher(site.getTlsAuthority()).results();
  }

  private static Stream<MatchResult> movedLines(Site site) {
    return MOVED.matcher(site.getTlsAuthority()).results();
  }

  /** Replaces any earlier signature. */
  public static Site sign(Site site, NoteSigner root) {
    String signature = Base64Text.encode(root.sign(signedBytes(site)));
    return site.toBuilder().setTlsAuthority(LABEL + signature + "\n" + authorities(site)).build();
  }

  /** Whether the root key that it names signed exactly this description. */
  public static boolean isSigned(Site site) {
    String text = site.getTlsAuthority();
    try {
      return claimsSignature(site)
          && VerifierKey.parse(site.getRootKey())
              .verifies(
                  signedBytes(site),
                  Base64Text.decode(text.substring(LABEL.length(), text.indexOf('\n'))));
    } catch (LineageException _) {
      return false;
    }
  }

  /** Whether it has a signature, right or wrong. */
  public static boolean claimsSignature(Site site) {
    return site.getTlsAuthority().startsWith(LABEL) && site.getTlsAuthority().contains("\n");
  }

  /** All of {@code tls_authority} but the signature. */
  public static String authorities(Site site) {
    String text = site.getTlsAuthority();
    return claimsSignature(site) ? text.substring(text.indexOf('\n') + 1) : text;
  }

  /** A lost zone cannot sign this. It has the last version, so that nothing can follow it. */
  public static Site writtenOff(Site zone) {
    return zone.toBuilder().setWrittenOff(true).setVersion(Long.MAX_VALUE).build();
  }

  /**
   * The same, with whatever keys and rosters another of its descriptions has given up. Those are
   * all that still matters of a lost zone, and its version no longer says which is the newer.
   */
  public static Site writtenOff(Site zone, Site other) {
    return writtenOff(zone).toBuilder()
        .addAllRevokedKeys(lacking(zone.getRevokedKeysList(), other.getRevokedKeysList()))
        .addAllRetiredRosters(lacking(zone.getRetiredRostersList(), other.getRetiredRostersList()))
        .build();
  }

  /**
   * Whether the later frees a key, a roster, an authority or a replica's number that the earlier
   * has spent.
   */
  public static boolean revives(Site earlier, Site later) {
    return !later.getRevokedKeysList().containsAll(earlier.getRevokedKeysList())
        || !later.getRetiredRostersList().containsAll(earlier.getRetiredRostersList())
        || Authorities.revives(earlier, later)
        // Releases that signed nothing kept no count of numbers.
        || (claimsSignature(earlier) && freesNumber(earlier, later));
  }

  /**
   * R19: whether a description from anywhere may replace the known one. It proves itself by the
   * root key that is already known, so it can neither bring a new site nor write one off.
   */
  public static boolean supersedes(Site site, Site known) {
    return site.getName().equals(known.getName())
        && site.getRootKey().equals(known.getRootKey())
        && site.getVersion() > known.getVersion()
        && !site.getWrittenOff()
        && !known.getWrittenOff()
        && isSigned(site)
        && !revives(known, site);
  }

  /** Whether the root key of a zone that is written off signed this description of it. */
  public static boolean isSignedByLost(Site site, Site known) {
    return known.getWrittenOff()
        && !site.getWrittenOff()
        && site.getName().equals(known.getName())
        && site.getRootKey().equals(known.getRootKey())
        && isSigned(site);
  }

  private static boolean freesNumber(Site earlier, Site later) {
    return highestNumber(later) < highestNumber(earlier)
        || later.getReplicasList().stream().anyMatch(it -> hasRemoved(earlier, it.getNumber()));
  }

  private static <T> List<T> lacking(List<T> own, List<T> others) {
    return others.stream().filter(item -> !own.contains(item)).toList();
  }

  /** The highest number that one of its replicas has had. */
  public static int highestNumber(Site site) {
    return Stream.concat(
            site.getReplicasList().stream().map(Member::getNumber),
            usedLines(site).map(line -> Integer.valueOf(line.group(1))))
        .reduce(site.getHighestNumber(), Math::max);
  }

  /** Whether both name one root key, or the later is the first to give the sink one. */
  public static boolean keepsRoot(Site earlier, Site later) {
    return earlier.getRootKey().equals(later.getRootKey())
        || (earlier.getRootKey().isEmpty() && isSigned(later));
  }

  private static byte[] signedBytes(Site site) {
    Site unsigned = site.toBuilder().setTlsAuthority(authorities(site)).build();
    return CONTEXT.concat(unsigned.toByteString()).toByteArray();
  }
}
