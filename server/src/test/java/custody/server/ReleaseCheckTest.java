package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.FinalizeReply;
import custody.api.FinalizeRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.core.Answer;
import custody.core.Committed;
import custody.core.Leader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class ReleaseCheckTest {
  private static final Caller OPERATOR = new Caller("z01", Caller.Role.OPERATOR, "alice");

  private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
  private final List<Reply> replies = new ArrayList<>();
  private final Unfinalized leader = new Unfinalized();
  private Map<Integer, String> voters = Map.of(4, "a replica that is leaving");
  private final ReleaseCheck check =
      new ReleaseCheck(Site::getDefaultInstance, () -> voters, _ -> List.of());

  @Test
  void aCopyDoesNotActAfterTheCallWasRefused() throws InterruptedException {
    call(1);
    call(2);

    loop.take().run();
    voters = Map.of();
    while (replies.size() < 2) {
      loop.take().run();
    }

    assertThat(leader.isFinalized).isFalse();
    assertThat(replies).allMatch(Reply::hasRefusal).map(Reply::getId).containsOnly(1L, 2L);

    call(3);
    loop.take().run();

    assertThat(leader.isFinalized).isTrue();
  }

  private void call(long id) {
    var request = Request.newBuilder().setId(id).setFinalize(FinalizeRequest.getDefaultInstance());
    check.finalizeSite(leader, loop::add, OPERATOR, request.build(), new Answer(id, replies::add));
  }

  private static final class Unfinalized implements Leader {
    boolean isFinalized;

    @Override
    public void onRequest(Caller caller, Request request, Answer answer) {
      isFinalized |= !request.getFinalize().getDryRun();
      var plan = FinalizeReply.newBuilder().setFormatBefore(5).setFormat(6);
      answer.send(Reply.newBuilder().setFinalize(plan));
    }

    @Override
    public void apply(Committed entry) {}

    @Override
    public void tick() {}

    @Override
    public void flush() {}
  }
}
