package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.Member;
import custody.api.Site;
import java.util.List;

/**
 * A site's description, as its root key signs it.
 *
 * <p>The signature is a line ahead of the PEM in {@code tls_authority}, where RFC 7468 allows any
 * text. A field of its own would break the programs that read the federation file strictly.
 */
public final class Descriptions {
  private static final String LABEL = "Signature of this site's description: ";
  private static final ByteString CONTEXT = ByteString.copyFromUtf8("custody-site/v1\n");

  private Descriptions() {}

  /** No number is used twice, so a higher one is a newcomer's, whose description is on its way. */
  public static boolean hasRemoved(Site site, int number) {
    return number > 0
        && number <= highestNumber(site)
        && site.getReplicasList().stream().noneMatch(it -> it.getNumber() == number);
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

  /** Its authorities in PEM, without the signature. */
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

  /** Whether the later frees a key, a roster or a replica's number that the earlier has spent. */
  public static boolean revives(Site earlier, Site later) {
    return !later.getRevokedKeysList().containsAll(earlier.getRevokedKeysList())
        || !later.getRetiredRostersList().containsAll(earlier.getRetiredRostersList())
        // Releases that signed nothing kept no count of numbers.
        || (claimsSignature(earlier) && freesNumber(earlier, later));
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
    return site.getReplicasList().stream()
        .mapToInt(Member::getNumber)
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
