package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AbortRequest;
import custody.api.JobInfo;
import custody.api.Reply;
import custody.api.Request;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** An abort that names no epoch could be held up, and end a later move of its job. */
class AbortCommandTest extends ScriptedZone {
  private final List<AbortRequest> aborts = new CopyOnWriteArrayList<>();
  private volatile long epoch;

  @Test
  void itNamesTheJobsEpochWhetherOrNotItIsToldTheZone() {
    epoch = 7;

    assertThat(run("abort", "a")).isEqualTo(Exit.OK);
    assertThat(run("abort", "a", "--from", "z01")).isEqualTo(Exit.OK);

    assertThat(aborts).map(AbortRequest::getEpoch).containsOnly(7L);
  }

  @Test
  void itSendsNothingToAZoneThatHasNeverHadTheJob() {
    assertThat(run("abort", "a", "--from", "z01")).isEqualTo(Exit.FAILED);

    assertThat(aborts).isEmpty();
  }

  @Override
  Reply.Builder answer(Request request) {
    var reply = Reply.newBuilder().setId(request.getId());
    if (request.hasAbort()) {
      aborts.add(request.getAbort());
      reply.getAbortBuilder().setReclaiming(epoch > 0);
    } else if (request.hasGetJob()) {
      var status = epoch > 0 ? JobInfo.Status.SEALED : JobInfo.Status.DEPARTED;
      reply.getGetJobBuilder().setJob("a").setZone("z01").setEpoch(epoch).setStatus(status);
    }
    return reply;
  }
}
