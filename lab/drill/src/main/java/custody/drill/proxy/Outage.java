package custody.drill.proxy;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The faults on one link or process, which is dark until the last of them heals. */
final class Outage {
  private final Set<Object> faults = ConcurrentHashMap.newKeySet();

  Fault begin() {
    var fault = new Object();
    faults.add(fault);
    return () -> faults.remove(fault);
  }

  boolean dark() {
    return !faults.isEmpty();
  }
}
