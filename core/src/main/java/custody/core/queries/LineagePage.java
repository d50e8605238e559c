package custody.core.queries;

import static com.google.common.collect.Comparators.max;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.GetRecordsRequest;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Span;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.rows.Place;
import custody.core.rows.Transfer;
import custody.core.zone.Archive;
import custody.core.zone.History;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One page of what the zone has of some jobs' lineages. */
final class LineagePage implements Work {
  /** Each may need reads from the disk, for itself and for its proof. */
  private static final int RECORDS_PER_STEP = 16;

  private static final Span EVERY_EPOCH = Span.newBuilder().setEnd(Long.MAX_VALUE).build();
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final ZoneState state;
  private final GetRecordsRequest request;
  private final Certificate certificate;
  private final Answer answer;
  private final List<String> jobs;
  private final ProvenRecords page;
  private final Set<Place> found = new HashSet<>();

  /** By the peer's bundle that holds them, or 0. Opening one is a step's work. */
  private final NavigableMap<Long, List<Place>> unproven = new TreeMap<>();

  private int job;
  private ByteString after;

  LineagePage(ZoneState state, GetRecordsRequest request, Certificate certificate, Answer answer) {
    Inputs.atMost("the request", request.getJobsCount(), Limits.PAGE_ITEMS, "jobs");
    request.getJobsList().forEach(id -> Inputs.name("a job's id", id));
    this.state = state;
    this.request = request;
    this.certificate = certificate;
    this.answer = answer;
    this.jobs = request.getJobsList().stream().distinct().toList();
    this.page = new ProvenRecords(state, certificate);
    this.after = request.getAfter();
  }

  @Override
  public boolean step() {
    if (!unproven.isEmpty()) {
      page.add(unproven.pollFirstEntry().getValue());
    } else if (job == jobs.size()) {
      return finish(ByteString.EMPTY);
    } else if (!after.isEmpty() && !after.startsWith(History.episodesOf(jobs.get(job)))) {
      if (++job == jobs.size()) {
        throw Refused.invalid("`after` is not from a page of these jobs; start again without it");
      }
    } else if (found.size() >= Limits.PAGE_ITEMS || page.isFull()) {
      return finish(after.isEmpty() ? History.episodesOf(jobs.get(job)) : after);
    } else {
      gather();
    }
    return true;
  }

  private void gather() {
    int enough = found.size() + RECORDS_PER_STEP;
    for (int reads = 0;
        reads < RECORDS_PER_STEP && found.size() < enough && job < jobs.size();
        reads++) {
      ByteString more = readOn(jobs.get(job));
      after = more == null ? ByteString.EMPTY : more;
      job += more == null ? 1 : 0;
    }
  }

  /** Returns where the job's episodes go on, if more are wanted. */
  private @Nullable ByteString readOn(String id) {
    // Transfers come first, since one that is settled meanwhile becomes an episode.
    for (Transfer transfer : state.transfers().of(id)) {
      add(Place.newBuilder().setIndex(transfer.getLeaf()).build());
    }
    Span epochs = request.getEpochsOrDefault(id, EVERY_EPOCH);
    ByteString more =
        state
            .history()
            .episodes(
                id,
                state.jobs().get(id),
                max(after, History.beforeEpoch(id, epochs.getFirst()), KEY_ORDER),
                Math.clamp(epochs.getEnd() - epochs.getFirst(), 2, RECORDS_PER_STEP),
                episode -> episode.getRecordsList().forEach(this::add));
    return more == null || KEY_ORDER.compare(more, History.beforeEpoch(id, epochs.getEnd())) > 0
        ? null
        : more;
  }

  /** A record that the certificate does not cover was written after the call. */
  private void add(Place place) {
    if ((request.getWithCopies() || place.getCopy() == 0)
        && Archive.covers(certificate, place)
        && found.add(place)) {
      unproven.computeIfAbsent(place.getCopy(), _ -> new ArrayList<>()).add(place);
    }
  }

  private boolean finish(ByteString next) {
    answer.send(Reply.newBuilder().setGetRecords(page.finish().setNext(next)));
    return false;
  }
}
