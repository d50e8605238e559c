package custody.server;

import com.google.protobuf.MessageLite;
import java.util.Set;

/** The replicas of this site, this one included. Messages may be lost. Any thread may send. */
public interface Siblings {
  /** The numbers of the voting replicas, less this one. */
  Set<Integer> others();

  /** The numbers of the voting replicas. */
  Set<Integer> all();

  void tell(int member, MessageLite message);

  default void tellAll(MessageLite message) {
    all().forEach(member -> tell(member, message));
  }

  /** Lets the others know that this replica hears that site, which bears on who should lead. */
  default void onHeardFrom(String site) {}
}
