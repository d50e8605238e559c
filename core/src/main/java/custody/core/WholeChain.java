package custody.core;

import static java.util.Comparator.comparingLong;

import custody.api.CustodyRecord;
import custody.lineage.Chain;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chain in a parcel, with all checked but its signatures. Any thread can make one. */
public record WholeChain(List<OpenBundle> bundles, @Nullable String flaw) {
  /** Ends the request id of a drill's set-up hop that carries no chain, to save quadratic work. */
  public static final String BARE = "-bare";

  /** The same for the hop after those. It carries, unchecked, its sender's records in one bundle. */
  public static final String PRIMING = "-priming";

  public static boolean isDue(CustodyRecord seal) {
    return !seal.getRequestId().endsWith(BARE) && !seal.getRequestId().endsWith(PRIMING);
  }

  static WholeChain of(List<OpenBundle> bundles, HashedRecord seal) {
    var chain = new Chain(seal.record().getJob());
    try {
      bundles.stream()
          .flatMap(bundle -> bundle.records().stream())
          .sorted(comparingLong(link -> link.record().getPosition()))
          .forEach(chain::append);
      chain.append(seal);
      return new WholeChain(bundles, null);
    } catch (LineageException e) {
      return new WholeChain(bundles, "the chain is broken: " + e.getMessage());
    }
  }

  public @Nullable String objection(Trust trust) {
    return bundles.stream().allMatch(open -> trust.certifies(open.bundle().getCertificate()))
        ? flaw
        : "the chain is not certified";
  }
}
