package custody.client.worker;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.Mark;
import custody.api.QueryAnswer;
import custody.api.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Packs what a worker has to tell its zone into messages, and times its inventories. */
final class ZoneReports {
  static final long INVENTORY_EVERY_MS = 500;

  /** A bigger report goes alone, so that those before it need not wait for it. */
  private static final int MESSAGE_BYTES = 256 << 10;

  /** A stream opens with an inventory, so this many are listed in one message. */
  private static final int MOST_UNASKED_JOBS = 2000;

  /** The zone sends only so much that no inventory has acknowledged, so one follows this much. */
  private static final int ACKNOWLEDGE_BYTES = 8 << 20;

  private final List<JobReport> waiting = new ArrayList<>();
  private final List<QueryAnswer> answers = new ArrayList<>();
  private boolean connected;
  private boolean introduced;
  private boolean completeWanted;
  private long inventoryAtMs;
  private long obeyedBytes;

  /** The list that is being sent, if one is. */
  private @Nullable JobListPages list;

  void onConnected() {
    connected = true;
    introduced = false;
    list = null;
    completeWanted = false;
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

  void onStart(int stateBytes) {
    obeyedBytes += stateBytes;
    if (obeyedBytes >= ACKNOWLEDGE_BYTES) {
      sendInventory();
    }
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

  void add(QueryAnswer.Builder answer) {
    if (connected) {
      answers.add(answer.build());
    }
  }

  List<WorkerReport> poll(
      long nowMs,
      Supplier<Inventory.Builder> heading,
      Supplier<List<Mark>> marks,
      Collection<RunningJob> runs) {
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
    for (List<QueryAnswer> some : split(answers, MESSAGE_BYTES)) {
      out.add(WorkerReport.newBuilder().addAllAnswers(some).build());
    }
    answers.clear();
    if (introduced ? completeWanted : runs.size() <= MOST_UNASKED_JOBS) {
      // A stream's first inventory lists the jobs unasked, if they are few.
      completeWanted = false;
      list = new JobListPages(runs);
    }
    if (list != null || !introduced || nowMs >= inventoryAtMs) {
      // A stream opens with an inventory. Later ones follow the reports that explain their count.
      out.add(introduced ? out.size() : 0, pageOrInventory(heading, runs.size()));
      introduced = true;
      inventoryAtMs = list == null ? nowMs + INVENTORY_EVERY_MS : nowMs;
    }
    return out;
  }

  private WorkerReport pageOrInventory(Supplier<Inventory.Builder> heading, int count) {
    List<HeldJob> page =
        list == null ? List.of() : list.nextPage(introduced ? MESSAGE_BYTES : Integer.MAX_VALUE);
    if (list != null && !list.isDone()) {
      return WorkerReport.newBuilder().addAllPage(page).build();
    }
    var inventory = heading.get().setCount(count).setComplete(list != null).addAllJobs(page);
    list = null;
    obeyedBytes = 0;
    return WorkerReport.newBuilder().setInventory(inventory).build();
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
}
