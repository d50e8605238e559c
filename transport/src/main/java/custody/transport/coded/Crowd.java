package custody.transport.coded;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** The backlogs that leave and enter one process. They share its link, and so its pace. */
public final class Crowd {
  private static final long REMEMBERED_US = 500_000;

  private final Set<Sender> leaving = new HashSet<>();
  private final SequencedMap<Receiver, Long> enteringAt = new LinkedHashMap<>();

  void setLeaving(Sender sender, boolean hasBacklog) {
    if (hasBacklog) {
      leaving.add(sender);
    } else {
      leaving.remove(sender);
    }
  }

  int leaving() {
    return leaving.size();
  }

  void onEntering(Receiver receiver, long now) {
    enteringAt.putLast(receiver, now);
  }

  int entering(long now) {
    while (!enteringAt.isEmpty() && now - enteringAt.firstEntry().getValue() > REMEMBERED_US) {
      enteringAt.pollFirstEntry();
    }
    return enteringAt.size();
  }
}
