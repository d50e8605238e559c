package custody.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.OrderTakeoverRequest;
import custody.api.Reply;
import custody.api.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A busy sink must not spend all its time for reads on those that zones have given up. */
class StaleReadsTest {
  private final PayingSink sink = new PayingSink();

  @Test
  void aZonesOldLookUpIsRefusedAndOthersAreAnswered() {
    sink.open("a");
    List<Reply> old = lookUp(Caller.Role.PEER, 1);
    List<Reply> auditors = lookUp(Caller.Role.AUDITOR, 2);
    sink.pass(5000);
    List<Reply> fresh = lookUp(Caller.Role.PEER, 3);

    sink.settle();

    assertThat(old.getFirst().getRefusal().getMessage()).contains("too many reads");
    assertThat(auditors.getFirst().getGetHeads().getJobsCount()).isOne();
    assertThat(fresh.getFirst().getGetHeads().getJobsCount()).isOne();
  }

  /** A deposed leader passes no barrier, and may not know that the zone has named standbys. */
  @Test
  void anOrderToTakeOverIsRefusedOnlyAfterABarrier() {
    var order = OrderTakeoverRequest.newBuilder().setZone(PayingSink.ZONE);
    List<Reply> replies = sink.ask(Request.newBuilder().setOrderTakeover(order));
    assertThat(replies).isEmpty();

    sink.settle();

    assertThat(replies.getFirst().getRefusal().getMessage()).contains("is unknown here");
  }

  private List<Reply> lookUp(Caller.Role role, long id) {
    var replies = new ArrayList<Reply>();
    var request =
        Request.newBuilder().setId(id).setGetHeads(GetHeadsRequest.newBuilder().addJobs("a"));
    sink.leader.onRequest(new Caller(PayingSink.ZONE, role, "x"), request.build(), replies::add);
    return replies;
  }
}
