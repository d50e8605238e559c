package custody.replication.rows;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Where the files may still hold the values of deleted rows, in the tables where that matters. */
final class Erasures {
  /** The keys from one to the other, both included, which are in one table. */
  @SuppressWarnings("ArrayRecordComponent") // None is changed or compared.
  record Span(byte[] first, byte[] last) {
    Span join(Span other) {
      return new Span(
          Arrays.compareUnsigned(first, other.first) <= 0 ? first : other.first,
          Arrays.compareUnsigned(last, other.last) >= 0 ? last : other.last);
    }
  }

  private final Set<Byte> watched = new HashSet<>();
  private final Map<Byte, Span> pending = new HashMap<>();

  /** Nothing is known of what earlier starts deleted, so the table is suspect up to the key. */
  synchronized void watch(byte table, byte[] soFarBelow) {
    watched.add(table);
    onDeleted(new Span(new byte[] {table}, soFarBelow));
  }

  /** Only once the deletions are written, or a purge could miss them. */
  synchronized void onDeleted(Span span) {
    if (watched.contains(span.first()[0])) {
      pending.merge(span.first()[0], span, Span::join);
    }
  }

  synchronized Set<Byte> watched() {
    return Set.copyOf(watched);
  }

  synchronized Collection<Span> take() {
    List<Span> spans = List.copyOf(pending.values());
    pending.clear();
    return spans;
  }
}
