package custody.core;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RetireJobReply;
import custody.api.RetireJobRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenCallsTest {
  private static final Reply RETIRED =
      Reply.newBuilder().setRetireJob(RetireJobReply.newBuilder().setRetired(true)).build();

  private final OpenCalls calls = new OpenCalls();
  private final List<Answer> started = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private long lastId;

  private void retire(String job) {
    var retire = RetireJobRequest.newBuilder().setJob(job);
    Request request = Request.newBuilder().setId(++lastId).setRetireJob(retire).build();
    calls.joinOrStart("retire", request, new Answer(lastId, replies::add), started::add);
  }

  @Test
  void aCopyJoinsItsFirstOnlyUntilThatIsAnswered() {
    retire("a");
    retire("a");
    retire("b");
    assertThat(started).hasSize(2);

    started.getFirst().send(RETIRED.toBuilder());
    retire("a");

    assertThat(replies).extracting(Reply::getId).containsExactly(1L, 2L);
    assertThat(replies)
        .extracting(it -> it.getRetireJob().getAlready())
        .containsExactly(false, true);
    assertThat(started).hasSize(3);
  }

  @Test
  void theOldestCopiesMakeWayAndEveryOneIsAnsweredOnce() {
    int jobs = 1000;
    for (int copy = 0; copy < 300 * jobs; copy++) {
      retire("job-" + copy % jobs);
    }

    assertThat(replies)
        .hasSizeGreaterThan(50 * jobs)
        .allMatch(reply -> reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED)
        .allMatch(reply -> reply.getId() > jobs && reply.getId() <= jobs + replies.size());
    started.forEach(first -> first.send(RETIRED.toBuilder()));
    assertThat(replies.stream().map(Reply::getId).distinct().count())
        .isEqualTo(replies.size())
        .isEqualTo(lastId);
  }
}
