package custody.simulator;

import static java.util.Objects.requireNonNullElse;

import custody.api.Absence;
import custody.api.AcceptedInstruction;
import custody.api.Head;
import custody.api.ListInDoubtRequest;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ShardView;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.WriteOffReply;
import custody.core.Feature;
import custody.core.sink.SinkState;
import custody.promises.Promise;
import java.util.function.Predicate;

/**
 * S2: checks what each reply tells an operator or a zone against a shard that is rebuilt from only
 * the shipped files. That shard may be further on than the reply.
 */
record ToldFacts(World world) {
  void onReply(String site, Request request, Reply reply) {
    if (!world.lineages.isHonest()) {
      return;
    }
    world.sinks.stream()
        .filter(sink -> sink.name.equals(site))
        .forEach(sink -> onShardsReply(sink, request, reply));
    if (reply.getPauseJob().getDone()) {
      long epoch = request.getPauseJob().getEpoch();
      requireOfJob(request.getPauseJob().getJob(), "pause", it -> it.getHead().getEpoch() > epoch);
    } else if (reply.getRetireJob().getRetired()) {
      requireOfJob(
          request.getRetireJob().getJob(),
          "end",
          it -> it.getHead().getType() == RecordType.RETIRE);
    }
    for (AcceptedInstruction each : reply.getSendToJob().getAcceptedList()) {
      requireOfJob(
          request.getSendToJob().getJob(),
          "instruction",
          it -> it.getLive().getAccepted() >= each.getNumber());
    }
  }

  private void onShardsReply(SimulatedSink sink, Request request, Reply reply) {
    if (!request.getGetHeads().getConfirm()) {
      reply.getGetHeads().getJobsList().forEach(job -> checkRow(sink, job));
    }
    if (!request.getListHeads().getAllowIncomplete()) {
      reply.getListHeads().getJobsList().forEach(job -> checkRow(sink, job));
    }
    reply.getListInDoubt().getStepsList().forEach(step -> checkInDoubt(sink, step));
    ShardView view = reply.getAdvance().getView();
    view.getAbsencesList().forEach(absence -> checkAbsence(sink, absence));
    view.getDeclaredLostList().forEach(zone -> checkLost(sink, zone));
    view.getWrittenOffList().forEach(zone -> checkWrittenOff(sink, zone));
    reply.getGetSink().getAbsencesList().forEach(absence -> checkAbsence(sink, absence));
    reply.getGetSink().getDeclaredLostList().forEach(lost -> checkLost(sink, lost.getZone()));
    if (reply.getOrderTakeover().hasAbsence()) {
      checkAbsence(sink, reply.getOrderTakeover().getAbsence());
    } else if (reply.getWriteOff().getStage() == WriteOffReply.Stage.DECLARED_LOST) {
      checkLost(sink, request.getWriteOff().getZone());
    } else if (reply.getWriteOff().getStage() == WriteOffReply.Stage.FINAL) {
      checkWrittenOff(sink, request.getWriteOff().getZone());
    } else if (reply.hasSetSite()) {
      Site site = request.getSetSite().getSite();
      require(
          sink,
          "the description of " + site.getName(),
          it ->
              requireNonNullElse(it.trust().site(site.getName()), Site.getDefaultInstance())
                      .getVersion()
                  >= site.getVersion());
    } else if (reply.hasFinalize() && !request.getFinalize().getDryRun()) {
      require(sink, "its format", it -> it.format().isAtLeast(reply.getFinalize().getFormat()));
    } else if (reply.hasReadJob()) {
      long last = reply.getReadJob().getLast();
      requireOfJob(
          request.getReadJob().getHistory().getJob(),
          "history",
          it -> Math.max(it.getLastStep(), it.getLive().getAccepted()) >= last);
    }
  }

  private void checkRow(SimulatedSink sink, SinkJob told) {
    Head head = told.getHead();
    if (told.hasHead() && !told.getHeadUnshipped()) {
      requireOfJob(
          told.getJob(),
          "head",
          it -> it.hasHead() && it.getHead().getPosition() >= head.getPosition());
    }
    if (!told.getUnshipped()) {
      requireOfJob(
          told.getJob(),
          "last step and inbox",
          it ->
              it.getLastStep() >= told.getLastStep()
                  && it.getLive().getAccepted() >= told.getLive().getAccepted());
    }
    if (!told.getStrandedBy().isEmpty()) {
      checkWrittenOff(sink, told.getStrandedBy());
    } else if (!told.getDeclaredLost().isEmpty()) {
      checkLost(sink, told.getDeclaredLost());
    }
  }

  private void checkInDoubt(SimulatedSink sink, Payment told) {
    require(
        sink,
        "what became of step %d of %s".formatted(told.getStep(), told.getJob()),
        it -> {
          var page = ListInDoubtRequest.newBuilder();
          do {
            var listed = it.inDoubt().list(page.build());
            for (Payment step : listed.getStepsList()) {
              if (step.getSequence() == told.getSequence()) {
                return step.hasResolution() || !told.hasResolution();
              }
            }
            page.setFrom(listed.getNext());
          } while (!page.getFrom().isEmpty());
          return false;
        });
  }

  private void checkAbsence(SimulatedSink sink, Absence told) {
    require(
        sink,
        "the absence of " + told.getZone(),
        it ->
            told.getEnded()
                || it.ledger().absences().latest().stream()
                    .anyMatch(latest -> latest.getNumber() >= told.getNumber()));
  }

  private void checkLost(SimulatedSink sink, String zone) {
    require(sink, "the loss of " + zone, it -> it.ledger().lostZones().contains(zone));
  }

  private void checkWrittenOff(SimulatedSink sink, String zone) {
    require(sink, "the write-off of " + zone, it -> it.trust().isWrittenOff(zone));
  }

  private void requireOfJob(String job, String what, Predicate<SinkJob> holds) {
    require(
        world.sinks.get(world.shards.indexOf(job)),
        "the %s of %s".formatted(what, job),
        it -> holds.test(requireNonNullElse(it.ledger().job(job), SinkJob.getDefaultInstance())));
  }

  private static void require(SimulatedSink sink, String what, Predicate<SinkState> holds) {
    SimulatedOffsite log = sink.offsite;
    if (log != null
        && sink.ledger().has(Feature.SITE_CHANGES)
        && sink.ledger().outbox().logId().equals(log.logId())) {
      Promise.TOLD_IS_SHIPPED.require(
          log.shippedShard().map(holds::test).orElse(true),
          "a caller was told of %s, which the off-site log of %s lacks",
          what,
          sink.name);
    }
  }
}
