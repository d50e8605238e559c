package custody.drill.scenario;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The jobs that a scenario creates, without an entry for each. */
public final class JobNames {
  private static final int MAX_INDEX_DIGITS = 9;

  private final Map<String, Op.Create> byPrefix = new LinkedHashMap<>();

  /** The line that creates the job, if any does. */
  public Op.@Nullable Create creator(String job) {
    int earliest = Math.max(0, job.length() - MAX_INDEX_DIGITS);
    for (int split = job.length() - 1; split >= earliest && isDigit(job.charAt(split)); split--) {
      boolean leadingZero = job.charAt(split) == '0' && split < job.length() - 1;
      Op.Create create = leadingZero ? null : byPrefix.get(job.substring(0, split));
      if (create != null && Integer.parseInt(job, split, job.length(), 10) < create.count()) {
        return create;
      }
    }
    return null;
  }

  /** Whether the job is the scenario's, and the drill waits to see it pay where it ends. */
  public boolean paysSoon(String job) {
    Op.Create create = creator(job);
    return create != null && create.paysSoon();
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  /** In the order of their lines. */
  public Collection<Op.Create> creators() {
    return Collections.unmodifiableCollection(byPrefix.values());
  }

  public long count() {
    return byPrefix.values().stream().mapToLong(Op.Create::count).sum();
  }

  void add(Op.Create create) {
    // When two ranges of ids overlap, one holds the first id of the other.
    refuseIfCreated(create.job(0));
    var added = new JobNames();
    added.byPrefix.put(create.prefix(), create);
    byPrefix.values().forEach(earlier -> added.refuseIfCreated(earlier.job(0)));
    byPrefix.put(create.prefix(), create);
  }

  private void refuseIfCreated(String job) {
    if (creator(job) != null) {
      throw new BadLine(
          "an earlier line also creates " + Fields.quote(job) + ". Use another prefix.");
    }
  }
}
