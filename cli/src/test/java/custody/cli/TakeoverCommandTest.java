package custody.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The zone is back before its last job is taken over, and jobs come and go there as usual. */
class TakeoverCommandTest extends ScriptedZone {
  /** After so many counts the sink has none left, so that a command which waits on still ends. */
  private static final int MOST_COUNTS = 10;

  private final AtomicInteger counts = new AtomicInteger();

  private volatile boolean isStillAbsentAtAShard;

  @Test
  void aCountThatRisesAndFallsIsNoProgress() {
    isStillAbsentAtAShard = true;

    assertThat(run("takeover", "z01", "--patience=3s")).isEqualTo(Exit.FAILED);

    assertThat(counts).hasValueLessThan(MOST_COUNTS);
  }

  @Test
  void itEndsAtOnceAndSaysThatTheZoneIsBack() {
    PrintStream before = System.out;
    var out = new ByteArrayOutputStream();
    System.setOut(new PrintStream(out, true, UTF_8));
    try {
      assertThat(run("takeover", "z01")).isEqualTo(Exit.FAILED);
    } finally {
      System.setOut(before);
    }

    assertThat(out.toString(UTF_8)).contains("z01 is back, and keeps it");
    assertThat(counts).hasValue(1);
  }

  @Override
  String playedSite() {
    return "sink";
  }

  @Override
  Reply.Builder answer(Request request) {
    var reply = Reply.newBuilder().setId(request.getId());
    if (request.hasOrderTakeover()) {
      reply.getOrderTakeoverBuilder().getAbsenceBuilder().setZone("z01").setNumber(1);
    } else if (request.hasGetSink()) {
      reply.getGetSinkBuilder().addEndedAbsencesBuilder().setZone("z01").setEnded(true);
      if (isStillAbsentAtAShard) {
        reply.getGetSinkBuilder().addAbsencesBuilder().setZone("z01");
      }
    } else if (request.getListHeads().getCountOnly()) {
      int count = counts.getAndIncrement();
      reply
          .getListHeadsBuilder()
          .setGuarded(true)
          .setCount(count < MOST_COUNTS ? 1 + count % 2 : 0);
    } else if (request.hasListHeads()) {
      var job = reply.getListHeadsBuilder().setGuarded(true).addJobsBuilder().setJob("a");
      job.getHeadBuilder().setJob("a").setZone("z01").setType(RecordType.CREATE);
    }
    return reply;
  }
}
