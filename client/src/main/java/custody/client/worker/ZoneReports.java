package custody.client.worker;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.Limits;
import custody.api.Mark;
import custody.api.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Packs what a worker has to tell its zone into messages, and times its inventories. */
final class ZoneReports {
  static final long INVENTORY_EVERY_MS = 500;

  /** A bigger report goes alone, so that those before it need not wait for it. */
  private static final int MESSAGE_BYTES = 256 << 10;

  /**
   * For a leader that takes no pages. It starts the jobs that are left out again, which is safe.
   */
  private static final int UNPAGED_BYTES = Limits.MESSAGE_BYTES - (1 << 20);

  private static final int MOST_UNASKED_JOBS = 2000;
  private static final int INVENTORY_PROBLEM_CHARS = 1 << 20;

  private final List<JobReport> waiting = new ArrayList<>();
  private boolean connected;
  private boolean introduced;
  private boolean completeWanted;
  private boolean pagesWanted;
  private long inventoryAtMs;

  void onConnected() {
    connected = true;
    introduced = false;
    completeWanted = false;
    waiting.clear();
  }

  void onDisconnected() {
    connected = false;
    waiting.clear();
  }

  void sendCompleteInventory(boolean inPages) {
    pagesWanted = inPages;
    completeWanted = true;
  }

  void sendInventory() {
    inventoryAtMs = 0;
  }

  boolean isConnected() {
    return connected;
  }

  /** Drops the report if there is no stream. */
  void add(JobReport report) {
    if (connected) {
      waiting.add(report);
    }
  }

  List<WorkerReport> poll(
      long nowMs,
      Supplier<Inventory.Builder> heading,
      Supplier<List<Mark>> marks,
      Collection<Run> runs) {
    var out = new ArrayList<WorkerReport>();
    if (!connected) {
      return out;
    }
    for (List<JobReport> reports : split(waiting, MESSAGE_BYTES)) {
      var message = WorkerReport.newBuilder().addAllJobs(reports);
      if (reports.stream().anyMatch(JobReport::hasState)) {
        message.addAllMarks(marks.get());
      }
      out.add(message.build());
    }
    waiting.clear();
    if (completeWanted || !introduced || nowMs >= inventoryAtMs) {
      // A stream opens with an inventory. Later ones follow the reports that explain their count.
      out.addAll(introduced ? out.size() : 0, inventory(heading.get().setCount(runs.size()), runs));
      introduced = true;
      completeWanted = false;
      inventoryAtMs = nowMs + INVENTORY_EVERY_MS;
    }
    return out;
  }

  /** A stream's first inventory lists the jobs unasked, if they are few. */
  private List<WorkerReport> inventory(Inventory.Builder inventory, Collection<Run> runs) {
    var messages = new ArrayList<WorkerReport>();
    if (completeWanted || (!introduced && runs.size() <= MOST_UNASKED_JOBS)) {
      boolean inPages = completeWanted && pagesWanted;
      List<List<HeldJob>> pages = split(list(runs), inPages ? MESSAGE_BYTES : UNPAGED_BYTES);
      inventory.setComplete(true).addAllJobs(pages.isEmpty() ? List.of() : pages.removeFirst());
      if (inPages) {
        pages.forEach(page -> messages.add(WorkerReport.newBuilder().addAllPage(page).build()));
      }
    }
    messages.add(WorkerReport.newBuilder().setInventory(inventory).build());
    return messages;
  }

  long nextInventoryMs() {
    return connected ? inventoryAtMs : Long.MAX_VALUE;
  }

  /** Cuts the items into messages of that size. A bigger item goes alone. */
  private static <T extends MessageLite> List<List<T>> split(List<T> items, int messageBytes) {
    var messages = new ArrayList<List<T>>();
    int bytes = messageBytes;
    for (T item : items) {
      int itemBytes = CodedOutputStream.computeMessageSize(WorkerReport.JOBS_FIELD_NUMBER, item);
      if (bytes + itemBytes > messageBytes) {
        messages.add(new ArrayList<>());
        bytes = 0;
      }
      messages.getLast().add(item);
      bytes += itemBytes;
    }
    return messages;
  }

  /**
   * Failed jobs come first, since a zone that starts one again does not hear that it has failed.
   */
  private static List<HeldJob> list(Collection<Run> runs) {
    var jobs = new ArrayList<HeldJob>(runs.size());
    long problemChars = 0;
    var failedFirst = new ArrayList<>(runs);
    failedFirst.sort(Comparator.comparing(run -> run.phase != Run.Phase.FAILED));
    for (Run run : failedFirst) {
      var held =
          HeldJob.newBuilder()
              .setJob(run.job)
              .setEpoch(run.epoch)
              .setFootprintBytes(run.reportedBytes)
              .setOnTrial(run.onTrial);
      if (run.phase == Run.Phase.FAILED) {
        problemChars += run.problem.length() + run.publicProblem.length();
        boolean fits = problemChars <= INVENTORY_PROBLEM_CHARS;
        held.setProblem(fits ? run.problem : "one of many failures");
        held.setPublicProblem(fits ? run.publicProblem : "");
      }
      jobs.add(held.build());
    }
    return jobs;
  }
}
