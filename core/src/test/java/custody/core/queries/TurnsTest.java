package custody.core.queries;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.MemoryStore;
import custody.core.ScriptedHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TurnsTest {
  private final ScriptedHost host = new ScriptedHost();
  private final Turns turns = new Turns(host, new Barriers(host), new MemoryStore());

  /** A zone asks again after 5 s, so reading every page would never catch up. */
  @Test
  void pagesThatZonesHaveGivenUpAreNotReadButAnOperatorsIs() {
    var zones = new ArrayList<Reply>();
    for (int zone = 1; zone <= 10; zone++) {
      askForASlowPage(new Caller("z" + zone, Caller.Role.PEER, "replica-1"), zones);
    }
    var operators = new ArrayList<Reply>();
    askForASlowPage(new Caller(Caller.SINK, Caller.Role.OPERATOR, "operator"), operators);

    turns.runSlice();

    assertThat(zones).hasSize(10).filteredOn(Reply::hasRefusal).hasSize(6);
    assertThat(operators).singleElement().matches(it -> !it.hasRefusal());
    assertThat(host.nowMs).isEqualTo(5000);
  }

  private void askForASlowPage(Caller caller, List<Reply> replies) {
    turns.addAside(
        new Turns.Line(caller, Request.CallCase.LIST_HEADS),
        new Answer(1, replies::add),
        _ -> {
          host.nowMs += 1000;
          return Reply.newBuilder();
        });
  }
}
