package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.LinkInfo;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole drain succeeds only once z01 may be stopped. Its link to z02 is cut. */
class EmptiedZoneTest {
  private static final String DRAIN = "drain z01 --timeout 3s";
  private static final LinkInfo SILENT =
      LinkInfo.newBuilder().setZone("z01").setSilent(true).setAdvertVersion(1).build();

  @AutoClose ScriptedFederation sites;
  private volatile Supplier<LinkInfo> fromZ02 = () -> SILENT;
  private volatile boolean isZ02Down;
  private volatile boolean sinkHasSeal;
  private volatile String restored = "";

  @BeforeEach
  void start(@TempDir Path home) throws IOException {
    sites = new ScriptedFederation(home);
    sites.script = this::answer;
  }

  @Test
  void itFailsWhileAnotherZoneHasJobsSealedToIt() {
    fromZ02 = () -> SILENT.toBuilder().setUnsettled(5).build();

    sites.run(DRAIN).exits(3).says("do not stop it yet", "z02 has sealed 5 jobs");
  }

  @Test
  void itWaitsForThemToSettle() {
    var unsettled = new AtomicInteger(2);
    fromZ02 =
        () -> SILENT.toBuilder().setUnsettled(Math.max(0, unsettled.getAndDecrement())).build();

    sites.run("drain z01").exits(0);
    assertThat(unsettled).hasValueLessThan(0);
  }

  @Test
  void itAsksTheSinkWhatAZoneThatIsDownHasSealed() {
    isZ02Down = true;
    sites.run(DRAIN).exits(0);

    sinkHasSeal = true;
    sites.run(DRAIN).exits(3).says("do not stop it yet", "loan-1");
  }

  @Test
  void itFailsIfTheZoneMayHaveForgottenJobs() {
    restored = "the sink has records that it lacks";

    sites.run(DRAIN).exits(1).says("may hold jobs that this drain could not see");
  }

  private Reply answer(String site, Request request) {
    Reply.Builder reply = sites.calmAnswer(site, request).toBuilder();
    var drain =
        DrainInfo.newBuilder()
            .setPlan(DrainPlan.newBuilder().setId("night"))
            .setState(DrainInfo.State.FINISHED);
    if (site.equals("z02") && isZ02Down) {
      reply.setRefusal(Refusal.newBuilder().setCode(Refusal.Code.FAILED_PRECONDITION));
    } else if (request.hasStartDrain()) {
      reply.setStartDrain(drain);
    } else if (request.hasGetDrain()) {
      reply.getGetDrainBuilder().setDrain(drain);
    } else if (request.hasGetZone()) {
      reply
          .getGetZoneBuilder()
          .setClosed(true)
          .setRestored(site.equals("z01") ? restored : "")
          .addLinks(site.equals("z02") ? fromZ02.get() : SILENT.toBuilder().setZone("z02").build());
    } else if (request.hasListHeads() && sinkHasSeal) {
      var head = reply.getListHeadsBuilder().addJobsBuilder().setJob("loan-1").getHeadBuilder();
      head.setType(RecordType.SEAL).setZone("z02").setPeer("z01");
    }
    return reply.build();
  }
}
