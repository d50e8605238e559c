package custody.server;

import com.google.protobuf.MessageLite;
import java.util.Set;

public final class NoSiblings implements Siblings {
  private boolean hasTold;

  boolean hasTold() {
    return hasTold;
  }

  @Override
  public Set<Integer> others() {
    return Set.of();
  }

  @Override
  public void tell(int member, MessageLite message) {
    hasTold = true;
  }

  @Override
  public Set<Integer> all() {
    return Set.of();
  }
}
