package custody.core.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.core.rows.JobRow;
import custody.core.zone.ZoneJobs;
import custody.lineage.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds jobs by label. A label's key is indexed when it is first asked for, and only in the
 * leader's memory, so a zone in which nobody looks pays nothing.
 */
final class LabelIndex {
  private static final int MAX_KEYS = 3;
  private static final int LEAST_ROOM = 1000;

  @SuppressWarnings("ArrayRecordComponent") // Compared only by ORDER.
  private record Entry(int valueHash, byte[] job) {}

  private static final Comparator<Entry> ORDER =
      Comparator.comparingInt(Entry::valueHash).thenComparing(Entry::job, Arrays::compareUnsigned);

  private final ZoneJobs jobs;
  private final SequencedMap<String, Column> columns = new LinkedHashMap<>(16, 0.75f, true);

  LabelIndex(ZoneJobs jobs) {
    this.jobs = jobs;
  }

  /** Jobs that have left stay in a column, which is dropped once it has doubled. */
  void onChanged(String job) {
    if (!columns.isEmpty()) {
      columns.values().forEach(column -> column.add(job));
      columns.values().removeIf(column -> column.entries.size() > column.room);
    }
  }

  /**
   * Begins a search for the jobs after this one that have these labels, of which there are some.
   */
  Search search(Map<String, String> labels, String after) {
    var search = new Search(successor(after.getBytes(UTF_8)));
    labels.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .limit(MAX_KEYS)
        .forEach(label ->
            search.wanted.add(
                new Wanted(
                    columns.computeIfAbsent(label.getKey(), Column::new),
                    label.getValue().hashCode())));
    while (columns.size() > MAX_KEYS) {
      columns.pollFirstEntry();
    }
    return search;
  }

  private static byte[] successor(byte[] job) {
    return Arrays.copyOf(job, job.length + 1);
  }

  private record Wanted(Column column, int valueHash) {}

  /** Yields, in order of id, every match that is active throughout, and a few other jobs. */
  static final class Search {
    private final List<Wanted> wanted = new ArrayList<>();
    private byte @Nullable [] from;

    private Search(byte[] from) {
      this.from = from;
    }

    boolean isOver() {
      return from == null;
    }

    /** Does a little work, which may yield a job. Each column in turn skips to its next match. */
    @Nullable String step() {
      byte[] candidate = from;
      for (Wanted label : wanted) {
        if (candidate == null || label.column().fill()) {
          return null;
        }
        Entry next = label.column().entries.ceiling(new Entry(label.valueHash(), candidate));
        from = next == null || next.valueHash() != label.valueHash() ? null : next.job();
        if (!Arrays.equals(from, candidate)) {
          return null;
        }
      }
      if (candidate == null) {
        return null;
      }
      from = successor(candidate);
      return new String(candidate, UTF_8);
    }
  }

  /** One key's values. */
  private final class Column {
    final NavigableSet<Entry> entries = new TreeSet<>(ORDER);
    final int room;
    private final String key;
    private Iterator<String> unread;

    Column(String key) {
      List<String> active = jobs.activeIds().toList();
      this.key = key;
      this.unread = active.iterator();
      this.room = 2 * active.size() + LEAST_ROOM;
    }

    /** Reads one of the jobs that were there before it. Returns false if none was left. */
    boolean fill() {
      if (unread.hasNext()) {
        add(unread.next());
        return true;
      }
      unread = List.<String>of().iterator();
      return false;
    }

    void add(String job) {
      JobRow row = jobs.getActive(job);
      String value = Labels.decode(row.getHead().getLabels()).get(key);
      if (value != null) {
        entries.add(new Entry(value.hashCode(), job.getBytes(UTF_8)));
      }
    }
  }
}
