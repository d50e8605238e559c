package custody.client.worker;

import com.google.protobuf.CodedOutputStream;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.Limits;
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

  private static final int INVENTORY_BYTES = Limits.MESSAGE_BYTES - (1 << 20);
  private static final int INVENTORY_PROBLEM_CHARS = 1 << 20;

  private final List<JobReport> waiting = new ArrayList<>();
  private boolean connected;
  private boolean introduced;
  private boolean completeWanted;
  private long inventoryAtMs;

  void onConnected() {
    connected = true;
    introduced = false;
    waiting.clear();
  }

  void onDisconnected() {
    connected = false;
    waiting.clear();
  }

  void sendCompleteInventory() {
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

  List<WorkerReport> poll(long nowMs, Supplier<Inventory.Builder> heading, Collection<Run> runs) {
    var out = new ArrayList<WorkerReport>();
    if (!connected) {
      return out;
    }
    pack(out);
    boolean complete = completeWanted || !introduced;
    if (complete || nowMs >= inventoryAtMs) {
      Inventory.Builder inventory = heading.get().setCount(runs.size());
      if (complete) {
        list(runs, inventory);
      }
      // A stream opens with an inventory. Later ones follow the reports that explain their count.
      out.add(
          introduced ? out.size() : 0, WorkerReport.newBuilder().setInventory(inventory).build());
      introduced = true;
      completeWanted = false;
      inventoryAtMs = nowMs + INVENTORY_EVERY_MS;
    }
    return out;
  }

  long nextInventoryMs() {
    return connected ? inventoryAtMs : Long.MAX_VALUE;
  }

  private void pack(List<WorkerReport> out) {
    int next = 0;
    while (next < waiting.size()) {
      var message = WorkerReport.newBuilder();
      int bytes = 0;
      do {
        message.addJobs(waiting.get(next));
        bytes += waiting.get(next++).getSerializedSize();
      } while (next < waiting.size()
          && bytes + waiting.get(next).getSerializedSize() <= MESSAGE_BYTES);
      out.add(message.build());
    }
    waiting.clear();
  }

  /**
   * Jobs that would not fit in a message are left out. That is safe: the zone starts them again,
   * and the worker ignores a Start for an epoch that it has. But it would not hear again that one
   * has failed.
   */
  private static void list(Collection<Run> runs, Inventory.Builder inventory) {
    inventory.setComplete(true);
    int bytes = 0;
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
      HeldJob entry = held.build();
      bytes += CodedOutputStream.computeMessageSize(Inventory.JOBS_FIELD_NUMBER, entry);
      if (bytes > INVENTORY_BYTES) {
        return;
      }
      inventory.addJobs(entry);
    }
  }
}
