package custody.core.zone;

import java.util.ArrayList;
import java.util.List;

/** Immutable lists that nearly always have two items at most, and then are one small object. */
final class Few {
  private Few() {}

  static <T> List<T> with(List<T> list, T item) {
    if (list.size() < 2) {
      return list.isEmpty() ? List.of(item) : List.of(list.getFirst(), item);
    }
    var longer = new ArrayList<>(list);
    longer.add(item);
    return List.copyOf(longer);
  }

  /** Without the items from one index up to, but not including, another. */
  static <T> List<T> without(List<T> list, int from, int to) {
    if (from == to) {
      return list;
    } else if (to - from == list.size()) {
      return List.of();
    }
    var shorter = new ArrayList<>(list);
    shorter.subList(from, to).clear();
    return List.copyOf(shorter);
  }
}
