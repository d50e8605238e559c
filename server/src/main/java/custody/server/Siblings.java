package custody.server;

import com.google.protobuf.MessageLite;

/** The replicas of this site, this one included. Messages may be lost. Any thread may send. */
interface Siblings {
  void tell(int member, MessageLite message);

  void tellAll(MessageLite message);
}
