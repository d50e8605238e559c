package custody.api;

import java.util.List;
import java.util.Map;

/** What a zone's {@link SenderGrant}s allow. */
public final class SenderGrants {
  private SenderGrants() {}

  /** The least grant that lets this sender, or all of the issuer's, reach just such jobs. */
  public static SenderGrant of(
      String issuer, String name, String kind, Map<String, String> labels) {
    return SenderGrant.newBuilder()
        .setIssuer(issuer)
        .setName(name)
        .setKind(kind)
        .putAllLabels(labels)
        .build();
  }

  /** Whether one of the grants allows all that {@code needed} does. */
  public static boolean allow(List<SenderGrant> grants, SenderGrant needed) {
    return grants.stream()
        .anyMatch(grant ->
            grant.getIssuer().equals(needed.getIssuer())
                && (grant.getName().isEmpty() || grant.getName().equals(needed.getName()))
                && covers(grant, needed.getKind(), needed.getLabelsMap()));
  }

  /** Whether the grant is for such jobs. */
  public static boolean covers(SenderGrant grant, String kind, Map<String, String> labels) {
    return (grant.getKind().isEmpty() || grant.getKind().equals(kind))
        && labels.entrySet().containsAll(grant.getLabelsMap().entrySet());
  }

  /** As the command {@code custody sender} takes it: "issuer/name", or the issuer alone. */
  public static String holderOf(SenderGrant grant) {
    return grant.getName().isEmpty()
        ? grant.getIssuer()
        : grant.getIssuer() + "/" + grant.getName();
  }
}
