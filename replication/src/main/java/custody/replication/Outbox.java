package custody.replication;

import com.google.protobuf.ByteString;
import custody.replication.proto.Frame;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Sends requests, and holds back notices of commits until the state machine tells that follower
 * something. Waking a process costs more than what it is woken for, so the two travel together.
 */
final class Outbox {
  private final BiConsumer<Member, Frame> links;
  private final Map<Member, Message> notices = new HashMap<>();

  /** Those who were told something, and may not have heard of the commit that it followed. */
  private final Set<Member> owed = new HashSet<>();

  Outbox(BiConsumer<Member, Frame> links) {
    this.links = links;
  }

  void request(Member to, Message message) {
    synchronized (this) {
      notices.remove(to);
      owed.remove(to);
    }
    send(to, message);
  }

  void offer(Member to, Message notice) {
    synchronized (this) {
      if (!owed.remove(to)) {
        notices.put(to, notice);
        return;
      }
    }
    send(to, notice);
  }

  void tell(Member to, ByteString message) {
    Message notice;
    synchronized (this) {
      notice = notices.remove(to);
      if (notice == null) {
        owed.add(to);
      }
    }
    if (notice != null) {
      send(to, notice);
    }
    links.accept(to, Frame.newBuilder().setTell(message).build());
  }

  private void send(Member to, Message message) {
    links.accept(to, Frame.newBuilder().setRaft(message).build());
  }
}
