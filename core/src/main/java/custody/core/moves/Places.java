package custody.core.moves;

import custody.core.rows.Place;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The records that one message is to prove. */
final class Places {
  /** A peer's bundle may have to be read and hashed whole, for the sake of one of its records. */
  private static final int MAX_COPIES = 64;

  final List<Place> all = new ArrayList<>();
  private final Set<Long> copies = new HashSet<>();

  void add(Place place) {
    all.add(place);
    copies.add(place.getCopy());
  }

  boolean areTooScattered() {
    return copies.size() >= MAX_COPIES;
  }
}
