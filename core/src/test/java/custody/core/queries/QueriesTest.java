package custody.core.queries;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.GetRecordsRequest;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.ListJobsRequest;
import custody.api.MoveRequest;
import custody.api.Policy;
import custody.api.PreviewDrainRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.TransferInfo;
import custody.api.ZoneInfo;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Committed;
import custody.core.Host;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.Entry;
import custody.core.zone.Changes;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.Labels;
import custody.lineage.OpenBundle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The clock ticks once in ten readings, so a slice has ten steps at most. */
class QueriesTest {
  private static final int STEPS_PER_SLICE = 10;
  private static final Caller GREEDY = new Caller("z2", Caller.Role.AUDITOR, "greedy");
  private static final Caller MODEST = new Caller("z2", Caller.Role.AUDITOR, "modest");

  private final ZoneState state = new ZoneState("z1", new MemoryStore());
  private final Leader leader = new Leader();
  private final Barriers barriers = new Barriers(leader);
  private final Queries queries = new Queries(state, leader, barriers, leader);
  private int turns;

  QueriesTest() {
    barriers.release();
  }

  @Test
  void aFloodIsRefusedOrWaitsAndAnotherCallerPassesIt() {
    create(2000, _ -> Map.of());
    var flood = new ArrayList<Reply>();
    for (int i = 0; i < 10_000; i++) {
      ask(GREEDY, listing(Map.of(), ""), flood::add);
    }
    int refused = flood.size();
    assertThat(refused).isBetween(5000, 9000);
    assertThat(flood).allMatch(it -> it.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED);

    assertThat(await(listing(Map.of(), "")).getListJobs().getJobsCount()).isEqualTo(1000);

    assertThat(flood.size() - refused).isLessThanOrEqualTo(2);
  }

  @Test
  void aDryRunTakesManyTurnsAndHoldsUpNoListingOfItsCaller() {
    create(2000, _ -> Map.of());
    var replies = new ArrayList<Reply>();
    var preview = PreviewDrainRequest.newBuilder().setPlan(DrainPlan.getDefaultInstance());
    ask(MODEST, Request.newBuilder().setPreviewDrain(preview), replies::add);

    await(listing(Map.of(), ""));
    assertThat(replies).isEmpty();

    runUntilAnswered(replies);
    assertThat(replies.getFirst().getPreviewDrain().getMatching()).isEqualTo(2000);
    assertThat(turns).isGreaterThanOrEqualTo(2000 / STEPS_PER_SLICE);
  }

  @Test
  void onlyTheFirstLookupOfALabelReadsEveryJob() {
    create(5000, i -> Map.of("account", "a" + i, "region", "eu"));
    assertThat(list(Map.of("account", "a7", "region", "eu"))).containsExactly("job-7");
    create("late", Map.of("account", "a4321", "region", "eu"));
    turns = 0;

    assertThat(list(Map.of("account", "a4321", "region", "eu")))
        .containsExactly("job-4321", "late");
    assertThat(list(Map.of("account", "none"))).isEmpty();

    assertThat(turns).isLessThan(6);
  }

  /** "Aa" and "BB" have one hash, and the two odd letters sort differently in UTF-16 and UTF-8. */
  @Test
  void aListingByLabelsIsTheWholeListingLessTheOtherJobs() {
    IntFunction<Map<String, String>> labels =
        i -> Map.of("a", i % 2 == 0 ? "Aa" : "BB", "b", "" + i % 3, "c", "x", "d", "" + i % 5);
    create(3000, labels);
    List.of("😀", "Ａ").forEach(job -> create(job, labels.apply(0)));
    List<String> all = list(Map.of());
    assertThat(all).hasSize(3002);

    for (Map<String, String> wanted :
        List.of(Map.of("a", "Aa"), Map.of("b", "0", "d", "0"), labels.apply(0), Map.of("e", ""))) {
      assertThat(list(wanted))
          .isEqualTo(
              all.stream()
                  .filter(job -> labelsOf(job).entrySet().containsAll(wanted.entrySet()))
                  .toList());
    }
  }

  @Test
  void pagesOfLargeItemsAreShortAndMissNothing() {
    Map<String, String> wide =
        IntStream.range(0, 15)
            .boxed()
            .collect(Collectors.toMap(i -> "k" + i, _ -> "済".repeat(128)));
    create(600, _ -> wide);
    List<String> jobs = list(Map.of());
    assertThat(jobs).hasSize(600);

    var proven = new ArrayList<CustodyRecord>();
    var request = GetRecordsRequest.newBuilder().addAllJobs(jobs);
    do {
      var page = await(Request.newBuilder().setGetRecords(request)).getGetRecords();
      page.getBundlesList().stream()
          .flatMap(bundle -> OpenBundle.open(bundle).records().stream())
          .map(HashedRecord::record)
          .forEach(proven::add);
      request.setAfter(page.getNext());
    } while (!request.getAfter().equals(ByteString.EMPTY));

    assertThat(proven).map(CustodyRecord::getJob).containsExactlyInAnyOrderElementsOf(jobs);
  }

  private void create(int count, IntFunction<Map<String, String>> labels) {
    IntStream.range(0, count).forEach(i -> create("job-" + i, labels.apply(i)));
  }

  private void create(String job, Map<String, String> labels) {
    var create = CreateJob.newBuilder().setJob(job).setKind("k").setLabels(Labels.encode(labels));
    Command command = Command.newBuilder().setCreate(create).build();
    state.apply(new Committed(Committed.entry(1, List.of(command))), Changes.IGNORED);
    queries.onChanged(job);
  }

  private Map<String, String> labelsOf(String job) {
    return Labels.decode(state.jobs().get(job).getHead().getLabels());
  }

  private List<String> list(Map<String, String> labels) {
    var jobs = new ArrayList<String>();
    String after = "";
    do {
      var page = await(listing(labels, after)).getListJobs();
      page.getJobsList().forEach(job -> jobs.add(job.getJob()));
      after = page.getNext();
    } while (!after.isEmpty());
    return jobs;
  }

  private static Request.Builder listing(Map<String, String> labels, String after) {
    return Request.newBuilder()
        .setListJobs(ListJobsRequest.newBuilder().putAllLabels(labels).setAfter(after));
  }

  private void ask(Caller caller, Request.Builder request, Consumer<Reply> reply) {
    var answer = new Answer(0, reply);
    answer.attempt(() -> queries.onRequest(caller, request.build(), answer));
  }

  private Reply await(Request.Builder request) {
    var replies = new ArrayList<Reply>();
    ask(MODEST, request, replies::add);
    runUntilAnswered(replies);
    assertThat(replies.getFirst().hasRefusal()).isFalse();
    assertThat(replies.getFirst().getSerializedSize()).isLessThan(3 * Work.PAGE_BYTES / 2);
    return replies.getFirst();
  }

  private void runUntilAnswered(List<Reply> replies) {
    barriers.flush();
    for (; replies.isEmpty(); turns++) {
      leader.wantsTurn = false;
      queries.flush();
      assertThat(leader.wantsTurn).isTrue();
    }
  }

  private final class Leader implements Host, LeaderView {
    boolean wantsTurn;
    private long readings;

    @Override
    public long monotonicMs() {
      return readings++ / STEPS_PER_SLICE;
    }

    @Override
    public String pageWaitingMoves(String after, int limit, Consumer<TransferInfo> visitor) {
      return "";
    }

    @Override
    public long wallMs() {
      return 0;
    }

    @Override
    public void propose(Entry entry) {
      throw new AssertionError("a query changes nothing");
    }

    @Override
    public void afterBarrier(Runnable action) {
      action.run();
    }

    @Override
    public void askForTurn() {
      wantsTurn = true;
    }

    @Override
    public JobInfo describe(String job, boolean ownSite) {
      return JobInfo.newBuilder().setJob(job).putAllLabels(labelsOf(job)).build();
    }

    @Override
    public long firstEpochOf(MoveRequest move) {
      return 0;
    }

    @Override
    public TransferInfo describe(Transfer transfer) {
      return TransferInfo.getDefaultInstance();
    }

    @Override
    public DrainInfo withProgress(DrainInfo logged) {
      return logged;
    }

    @Override
    public ZoneInfo.Builder zone() {
      return ZoneInfo.newBuilder();
    }

    @Override
    public @Nullable String lackInReplicas(String job, String to, long jobs, long stateBytes) {
      return null;
    }

    @Override
    public long room(String zone, String kind) {
      return 1 << 30;
    }

    @Override
    public String roomName(String zone, String kind) {
      return "";
    }

    @Override
    public int stateBytes(ZoneJob job) {
      return job.stateBytes();
    }

    @Override
    public long footprint(String job) {
      return 1 << 10;
    }

    @Override
    public @Nullable String objection(Head job, String to, Policy own, long aheadBytes) {
      return null;
    }

    @Override
    public void whenCertified(Consumer<Certificate> action) {
      long size = state.archive().tree().size();
      ByteString root = state.archive().tree().root(size);
      action.accept(Certificate.newBuilder().setZone("z1").setSize(size).setRoot(root).build());
    }
  }
}
