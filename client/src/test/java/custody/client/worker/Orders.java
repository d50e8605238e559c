package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Order;
import custody.api.Start;
import custody.api.Stop;
import custody.api.WorkerOrders;
import java.util.List;

/** A leader's orders, for {@link Counter} jobs. */
final class Orders {
  static final ByteString SALT = ByteString.copyFromUtf8("sixteen bytes ok");

  private Orders() {}

  static Order start(String job, long epoch, long step, long lastStep) {
    var start =
        Start.newBuilder()
            .setJob(job)
            .setKind(Counter.KIND)
            .setEpoch(epoch)
            .setSalt(SALT)
            .setState(Counter.stateAfter(step))
            .setStep(step)
            .setLastStep(lastStep);
    return Order.newBuilder().setStart(start).build();
  }

  static Order stop(String job, long epoch) {
    return Order.newBuilder().setStop(Stop.newBuilder().setJob(job).setEpoch(epoch)).build();
  }

  static WorkerOrders of(long term, long sequence, Order... orders) {
    return WorkerOrders.newBuilder()
        .setTerm(term)
        .setSequence(sequence)
        .addAllOrders(List.of(orders))
        .build();
  }
}
