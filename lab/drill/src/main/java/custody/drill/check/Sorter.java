package custody.drill.check;

import com.google.common.collect.Lists;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.DrainedJob;
import custody.api.Federation;
import custody.api.HeadsReply;
import custody.api.ListPaymentsReply;
import custody.api.Payment;
import custody.api.RecordsReply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Site;
import custody.drill.DrillException;
import custody.drill.record.Call;
import custody.drill.record.Drained;
import custody.drill.record.Event;
import custody.drill.record.JobFacts;
import custody.drill.record.MessageFile;
import custody.drill.record.RecordFiles;
import custody.drill.record.WorkerLogs;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads a record's files, and sends what they say of each job to the shuffle. */
record Sorter(RecordFiles files, Timeline timeline, Shuffle shuffle, Findings findings) {
  private static final int PAGES_AT_ONCE = 8;

  /** One for each file. They may run at once. */
  List<Runnable> tasks(Federation federation, List<ShardChecks> shards) throws IOException {
    var rosters = new Rosters(federation);
    var tasks = new ArrayList<Runnable>();
    tasks.add(this::sortEvents);
    shards.forEach(shard -> tasks.add(() -> sortLedger(shard)));
    shards.forEach(shard -> tasks.add(() -> sortHeads(shard)));
    List<String> keepers =
        timeline.scenario.mayHaveTakeovers()
            ? timeline.scenario.shards().sites()
            : Lists.transform(federation.getZonesList(), Site::getName);
    keepers.forEach(site -> tasks.add(() -> sortRecords(site, rosters)));
    WorkerLogs.in(files.logs()).forEach(log -> tasks.add(() -> sortStarts(log)));
    return tasks;
  }

  private void sortStarts(Path log) {
    WorkerLogs.forEachStart(log, (job, start) -> shuffle.add(about(job).addStarts(start).build()));
  }

  private void sortEvents() {
    try (Stream<Event> file = MessageFile.read(files.events(), Event.parser())) {
      var events = file.iterator();
      if (!events.hasNext() || events.next().getFormat() != RecordFiles.FORMAT) {
        throw new DrillException(
            files.events() + " has another format. Check it with the version that wrote it.");
      }
      events.forEachRemaining(event -> {
        timeline.add(event);
        sortCall(event.getCall());
      });
    }
  }

  private void sortCall(Call call) {
    Request request = call.getRequest();
    if (request.hasMove()) {
      shuffle.add(about(request.getMove().getJob()).addCalls(call).build());
    } else if (request.hasCreateJob()) {
      shuffle.add(about(request.getCreateJob().getJob()).addCalls(call).build());
    } else if (request.hasSendToJob()) {
      shuffle.add(about(request.getSendToJob().getJob()).addCalls(call).build());
    } else if (request.hasWrite()) {
      shuffle.add(about(request.getWrite().getWrites(0).getJob()).addCalls(call).build());
    }
    for (Payment seen : call.getReply().getListPayments().getPaymentsList()) {
      shuffle.add(about(seen.getJob()).addSeen(seen).build());
    }
    for (DrainedJob job : call.getReply().getWatchDrain().getDoneList()) {
      var drained =
          Drained.newBuilder()
              .setLine(call.getLine())
              .setFrom(call.getSite())
              .setHeardUs(call.getHeardUs())
              .setJob(job);
      shuffle.add(about(job.getJob()).addDrained(drained).build());
    }
  }

  private void sortLedger(ShardChecks checks) {
    forEachPage(
        MessageFile.read(files.ledger(checks.shard), ListPaymentsReply.parser())
            .peek(checks::checkSequence),
        page -> {
          for (Payment payment : page.getPaymentsList()) {
            // A stray is kept, since it may be a step that was paid twice.
            var _ = checks.checkOwns(payment.getJob(), "a payment");
            shuffle.add(about(payment.getJob()).addPayments(payment).build());
          }
        });
  }

  private void sortHeads(ShardChecks checks) {
    forEachPage(
        MessageFile.read(files.heads(checks.shard), HeadsReply.parser()),
        page -> {
          for (SinkJob job : page.getJobsList()) {
            if (checks.checkOwns(job.getJob(), "a head")) {
              shuffle.add(about(job.getJob()).setAtSink(job).build());
            }
          }
        });
  }

  private void sortRecords(String zone, Rosters rosters) {
    forEachPage(
        MessageFile.read(files.records(zone), RecordsReply.parser()),
        page -> {
          try {
            List<Roster> named = page.getRostersList().stream().map(rosters::open).toList();
            page.getBundlesList().forEach(bundle -> sortCertified(bundle, named));
          } catch (LineageException e) {
            findings.violation(
                Check.RECORDS_CERTIFIED,
                "",
                "%s's records before leaf %d: %s",
                zone,
                page.getNextIndex(),
                String.valueOf(e.getMessage()));
          }
        });
  }

  private void sortCertified(Bundle bundle, List<Roster> rosters) {
    Certificate certificate = bundle.getCertificate();
    Rosters.find(rosters, certificate.getZone(), certificate.getRosterVersion()).check(certificate);
    for (HashedRecord record : OpenBundle.open(bundle).records()) {
      shuffle.add(about(record.record().getJob()).addRecords(record.bytes()).build());
    }
  }

  private static JobFacts.Builder about(String job) {
    return JobFacts.newBuilder().setJob(job);
  }

  private static <P> void forEachPage(Stream<P> pages, Consumer<P> sort) {
    Function<P, P> sorted =
        page -> {
          sort.accept(page);
          return page;
        };
    try (pages) {
      pages.gather(Gatherers.mapConcurrent(PAGES_AT_ONCE, sorted)).forEach(_ -> {});
    }
  }
}
