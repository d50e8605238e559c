package custody.core.moves;

import com.google.common.primitives.Longs;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.core.rows.Place;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneArchive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The records that one message is to prove. */
final class Places {
  /** A peer's bundle may have to be read and hashed whole, for the sake of one of its records. */
  private static final int MAX_COPIES = 64;

  private long[] leaves = new long[4];
  private int leafCount;
  private final List<Place> copied = new ArrayList<>();
  private final Set<Long> copies = new HashSet<>();

  /** Sorts the first so many in place, and returns each once. */
  static long[] ascending(long[] leaves, int count) {
    Arrays.sort(leaves, 0, count);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || leaves[i] != leaves[i - 1]) {
        leaves[distinct++] = leaves[i];
      }
    }
    return Arrays.copyOf(leaves, distinct);
  }

  void add(Unconfirmed record) {
    if (record.isOwn()) {
      addLeaf(record.index());
    } else {
      add(record.place());
    }
  }

  void add(Place record) {
    if (record.getCopy() == 0) {
      addLeaf(record.getIndex());
    } else {
      copied.add(record);
      copies.add(record.getCopy());
    }
  }

  void addLeaf(long leaf) {
    leaves = Longs.ensureCapacity(leaves, leafCount + 1, leafCount);
    leaves[leafCount++] = leaf;
  }

  int count() {
    return leafCount + copied.size();
  }

  boolean areTooScattered() {
    return copies.size() >= MAX_COPIES;
  }

  List<Bundle> prove(ZoneArchive archive, Certificate certificate) {
    var bundles = new ArrayList<Bundle>();
    if (leafCount > 0) {
      bundles.add(archive.prove(certificate, ascending(leaves, leafCount)));
    }
    if (!copied.isEmpty()) {
      bundles.addAll(archive.prove(certificate, copied));
    }
    return bundles;
  }
}
