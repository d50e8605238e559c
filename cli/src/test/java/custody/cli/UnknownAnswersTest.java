package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Calls;
import custody.api.DrainInfo;
import custody.api.JobInfo;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.ZoneInfo;
import custody.cli.e2e.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site did not say is never shown as "no", "none" or zero. */
class UnknownAnswersTest {
  /** {@link RefusalsTest} fails if a command is missing here. */
  static final List<String> READING =
      List.of(
          "code list",
          "delivery answers",
          "delivery delayed",
          "drain jobs d --zone=z01",
          "drain list",
          "drain watch z01 d",
          "job history j",
          "job list",
          "job list --zone=z01",
          "job query j",
          "job show j",
          "ledger in-doubt",
          "payments",
          "payments j",
          "policy show z01",
          "replica may-stop sink-1-of-2 1",
          "sender list",
          "standby show z01",
          "status",
          "transfers");

  @TempDir Path home;
  @AutoClose ScriptedFederation sites;

  @BeforeEach
  void start() throws IOException {
    sites = new ScriptedFederation(home);
  }

  /** z01 lists the job "j", and retires it when it is asked to. */
  private void answer(BiConsumer<Request, Reply.Builder> change) {
    sites.script =
        (site, request) -> {
          Reply.Builder reply = sites.calmAnswer(site, request).toBuilder();
          if (request.hasListJobs() && site.equals("z01")) {
            reply
                .getListJobsBuilder()
                .addJobsBuilder()
                .setJob("j")
                .setStatus(JobInfo.Status.RUNNING);
          } else if (request.hasJobHistory()) {
            reply.getJobHistoryBuilder().setFound(true);
          } else if (request.hasQueryJob()) {
            reply.getQueryJobBuilder().setAnswer("well");
          } else if (request.hasGetDrain()) {
            reply.getGetDrainBuilder().getDrainBuilder().setState(DrainInfo.State.FINISHED);
          } else if (request.hasWatchDrain()) {
            reply.getWatchDrainBuilder().getDrainBuilder().setState(DrainInfo.State.FINISHED);
          } else if (request.hasRetireJob()) {
            reply
                .getRetireJobBuilder()
                .setRetired(true)
                .getJobBuilder()
                .setStatus(JobInfo.Status.RETIRED);
          }
          change.accept(request, reply);
          return reply.build();
        };
  }

  private void haveTheSinkSay(Consumer<SinkJob.Builder> change) {
    answer((request, reply) -> {
      if (request.hasGetHeads()) {
        reply.getGetHeadsBuilder().getJobsBuilderList().forEach(change);
      }
    });
  }

  private static void refuse(Reply.Builder reply) {
    reply.getRefusalBuilder().setCode(Refusal.Code.DATA_LOSS).setMessage("the sink has halted");
  }

  private void haltTheSink() {
    answer((request, reply) -> {
      if (request.hasGetHeads() || request.hasListHeads()) {
        refuse(reply);
      }
    });
  }

  /** A refusal of this kind stands in for silence, which a test would have to wait out. */
  @ParameterizedTest
  @FieldSource("READING")
  void aCommandGivesItsWholeAnswerOrNamesTheSiteThatItLacks(String command) {
    answer((_, _) -> {});
    ScriptedFederation.Script calm = sites.script;
    Result whole = sites.run(command);
    assertThat(whole.exitCode()).as(whole.err()).isIn(Exit.OK, Exit.FAILED);

    for (String away : ScriptedFederation.SITES) {
      Reply.Builder refusal = Reply.newBuilder();
      refusal.getRefusalBuilder().setCode(Refusal.Code.DATA_LOSS).setMessage(away + " is away");
      sites.script =
          (site, request) -> site.equals(away) ? refusal.build() : calm.answer(site, request);

      Result partial = sites.run(command);

      if (!partial.equals(whole)) {
        boolean isAVerdict = command.startsWith("status") || command.startsWith("replica");
        partial.exits(isAVerdict ? Exit.FAILED : Exit.NO_ANSWER).says(away);
      }
    }
  }

  @Test
  void aJobIsNotShownAsRunningAtStepZeroWithoutTheSink() {
    haltTheSink();

    String shown =
        sites.run("job show j").exits(3).says("z01", "running or paused", "halted").out();

    assertThat(shown).doesNotContain("Last step");
  }

  @Test
  void aJobIsNotShownAsARecoveryCouldUndo() {
    answer((request, reply) -> {
      if (request.getGetHeads().getOnceShipped()) {
        refuse(reply);
      } else if (request.hasGetHeads()) {
        reply.getGetHeadsBuilder().getJobsBuilder(0).setUnshipped(true).setLastStep(7);
      }
    });

    assertThat(sites.run("job show j").exits(3).out()).doesNotContain("Last step");
  }

  @Test
  void aZonesListAsksTheSinkForPauses() {
    haveTheSinkSay(job -> job.setPaused(true));
    sites.run("job list --zone=z01 --status=running").exits(0).says("No jobs");
    sites.run("job list --zone=z01 --status=paused --csv").exits(0).says("j,");

    haltTheSink();
    sites.run("job list --zone=z01").exits(3).says("running or paused", "halted");
    sites.run("job list").exits(3).says("running or paused", "halted");
  }

  @Test
  void aPauseOrAnEndThatIsNotShippedIsNotShown() {
    haveTheSinkSayBeforeShipping(job -> job.setPaused(true));
    assertThat(sites.run("job list --zone=z01 --csv").exits(3).out()).contains("running or paused");

    haveTheSinkSayBeforeShipping(job -> job.getHeadBuilder().setType(RecordType.RETIRE));
    assertThat(sites.run("job send j --key=k --body=b").exits(3).err()).doesNotContain("has ended");
  }

  private void haveTheSinkSayBeforeShipping(Consumer<SinkJob.Builder> change) {
    answer((request, reply) -> {
      if (request.getGetHeads().getOnceShipped()) {
        refuse(reply);
      } else if (request.hasGetHeads()) {
        change.accept(
            reply.getGetHeadsBuilder().getJobsBuilder(0).setUnshipped(true).setHeadUnshipped(true));
      }
    });
  }

  @Test
  void aRetirementSaysThatItsInboxIsUnknown() {
    haltTheSink();

    sites.run("job retire j --zone=z01").exits(3).says("j is retired", "never consumed");
  }

  @Test
  void aChangeThatOnlyItsZoneHasIsNotConfirmed() {
    answer((request, reply) -> {
      if (request.hasGetZone()) {
        reply.getGetZoneBuilder().addStandbysBehind("z02").addShardsBehind("sink-1-of-2");
      }
    });

    sites.run("policy set z01 --leave=false").exits(3).says("has not reached z02");
    sites.run("policy set z01 --enter=false").exits(0);
    sites.run("sender withdraw z01/gateway --zone=z01").exits(3).says("not reached sink-1-of-2");
  }

  @Test
  void aWatchedDrainNamesTheJobsWhoseOnlyCopiesAreInItsZone() {
    answer((request, reply) -> {
      if (request.hasGetZone()) {
        ZoneInfo.Builder zone = reply.getGetZoneBuilder();
        if (zone.getSite().getName().equals("z01")) {
          zone.setClosed(true).putStoredCopies("z02", 7);
        } else {
          zone.getProtectionBuilder().addStandbysBuilder().setZone("z01").setCopies(7);
        }
      }
    });

    sites.run("drain watch z01 d").exits(0).says("z02 has 7 jobs whose only copy is in z01");
  }

  @Test
  void aWithdrawalNamesTheZonesThatDidNotAnswer() {
    sites.script = (site, request) -> site.equals("z02") ? null : sites.calmAnswer(site, request);

    sites.run("sender withdraw z01/gateway --zone=z01").exits(3).says("a grant in z02, which");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job show j",
        "job pause j",
        "job retire j",
        "job history j",
        "move j --to=z02",
        "payments j",
        "lineage show j"
      })
  void aJobThatAnExcusedZoneMayHaveIsNotDenied(String command) {
    haveTheSinkSay(job -> job.clearHead().addMayBeIn("z02"));
    sites.run(command).exits(3).says("yet to hear from z02");

    haveTheSinkSay(SinkJob.Builder::clearHead);
    sites.run(command).exits(2);
  }

  @Test
  void aJobWhoseFirstStateIsLostIsNotCalledAnother() {
    answer((request, reply) -> {
      if (request.hasCreateJob()) {
        reply.getCreateJobBuilder().setZone("z01").setUncompared(true);
      }
    });

    sites.run("job create j --zone=z01 --kind=loan").exits(1).says("it is already there");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z01", "z02"})
  void aSealedJobShowsThatEitherEndMayHaveAnInstructionOnItsWay(String cutOff) {
    sites.script =
        (site, request) -> {
          Reply.Builder reply = sites.calmAnswer(site, request).toBuilder();
          if (request.hasGetJob()) {
            JobInfo.Builder job = reply.getGetJobBuilder().setDestination("z02");
            job.setStatus(site.equals("z01") ? JobInfo.Status.SEALED : JobInfo.Status.WAITING);
            if (site.equals(cutOff) && !request.getGetJob().getWithoutSink()) {
              job.setSinkProblem("no answer").setProblem("a change may still arrive");
            }
          }
          return reply.build();
        };

    sites.run("job show j").exits(0).says("sealed", "may still arrive");
  }

  @Test
  void aSkipStartsAJobAgainThatFailsJustAfterIt() {
    var looks = new AtomicInteger();

    answer((request, reply) -> {
      if (request.hasSkipInstruction()) {
        reply.getSkipInstructionBuilder().getSkippedBuilder();
      } else if (request.hasGetHeads()) {
        reply.getGetHeadsBuilder().getJobsBuilder(0).getLiveBuilder().setWakes(true).setAccepted(1);
      } else if (request.hasGetJob() && looks.incrementAndGet() > 4) {
        reply.getGetJobBuilder().setStatus(JobInfo.Status.FAILED);
      } else if (request.hasRetryJob()) {
        reply.getRetryJobBuilder().setRetried(true);
      }
    });

    sites.run("job skip j 1 --reason=r").exits(0).says("is starting again");
  }

  @ParameterizedTest
  @ValueSource(strings = {"job query j", "job pause j", "job skip j 1 --reason=r", "job history j"})
  void aCallToADeadZoneFollowsTheJobsTakeover(String command) {
    var isTakenOver = new AtomicBoolean();
    sites.script =
        (site, request) -> {
          if (site.equals("z01")) {
            isTakenOver.compareAndSet(false, !request.hasGetSites());
            return null;
          }
          Reply.Builder reply = sites.fullAnswer(site, request).toBuilder();
          if (request.hasGetHeads() && isTakenOver.get()) {
            reply.getGetHeadsBuilder().getJobsBuilder(0).getHeadBuilder().setZone("z02");
          } else if (request.hasGetJob()) {
            reply.getGetJobBuilder().setStatus(JobInfo.Status.RUNNING);
          }
          return reply.build();
        };

    sites.run(command).exits(0);
  }

  @Test
  void aListIsWholeWithoutAZoneThatWasEmptiedUnlessTheSinkHasAJobThere() {
    var hasJobThere = new AtomicBoolean();
    sites.stop("z02");
    sites.script =
        (site, request) -> {
          Reply.Builder reply = sites.fullAnswer(site, request).toBuilder();
          if (request.hasGetZone()) {
            reply.getGetZoneBuilder().getLinksBuilder(0).setEmptied(true).setSilent(true);
          }
          return request.hasListHeads() && !hasJobThere.get()
              ? sites.calmAnswer(site, request)
              : reply.build();
        };
    sites.run("job list").exits(0).says("of-z01");

    hasJobThere.set(true);

    sites.run("job list").exits(3).says("z02 was emptied");
  }

  @Test
  void anOperatorOfOneZoneActsThereAndAJobThatEndsIsNoFailure() {
    String own = " --credentials=" + home.resolve("z01/operator");
    sites.script =
        (site, request) -> {
          Reply.Builder reply = sites.fullAnswer(site, request).toBuilder();
          if (site.equals("z02") && Calls.changes(request)) {
            refuse(reply);
          } else if (request.hasGetHeads()) {
            reply
                .getGetHeadsBuilder()
                .getJobsBuilder(0)
                .getHeadBuilder()
                .setType(RecordType.RETIRE);
          }
          return reply.build();
        };

    sites.run("code accept" + own).exits(0).says("you operate: z01");
    sites.run("job upgrade bond --to=2" + own).exits(0).says("leaves out 1 job in z02", "1 ended");
  }
}
