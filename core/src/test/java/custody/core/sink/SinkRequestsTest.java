package custody.core.sink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Caller;
import custody.api.Limits;
import custody.api.Request;
import custody.api.ReserveRequest;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SinkRequestsTest {
  @Test
  void oneCallReservesAndReleasesAPageOfIdsAtMost() {
    var ids = ReserveRequest.newBuilder().addAllJobs(Collections.nCopies(Limits.PAGE_ITEMS, "a"));
    check(ids);

    assertThatThrownBy(() -> check(ids.addReleased("b"))).hasMessageContaining("1001 ids");
  }

  private static void check(ReserveRequest.Builder ids) {
    var zone = new Caller("z1", Caller.Role.PEER, "1");
    SinkRequests.check(Shard.WHOLE, zone, Request.newBuilder().setReserve(ids).build());
  }
}
