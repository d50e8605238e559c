package custody.core.queries;

import static com.google.common.collect.Comparators.max;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.GetRecordsRequest;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Span;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.Store;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.zone.History;
import custody.core.zone.ZoneArchive;
import custody.core.zone.ZoneJobs;
import java.util.Comparator;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/** One page of what the zone has of some jobs' lineages. */
final class LineagePage {
  private static final int EPISODES_AT_ONCE = 128;
  private static final Span EVERY_EPOCH = Span.newBuilder().setEnd(Long.MAX_VALUE).build();
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final GetRecordsRequest request;
  private final Certificate certificate;

  LineagePage(GetRecordsRequest request, Certificate certificate) {
    Inputs.atMost("the request", request.getJobsCount(), Limits.PAGE_ITEMS, "jobs");
    request.getJobsList().forEach(id -> Inputs.name("a job's id", id));
    this.request = request;
    this.certificate = certificate;
  }

  /** On any thread. */
  Reply.Builder read(Store rows) {
    var page = new ProvenRecords(new ZoneArchive(rows, certificate), certificate);
    ByteString next = fill(page, rows);
    return Reply.newBuilder().setGetRecords(page.finish().setNext(next));
  }

  /** Returns where the next page begins, if there is one. */
  private ByteString fill(ProvenRecords page, Store rows) {
    ByteString after = request.getAfter();
    for (String id : new LinkedHashSet<>(request.getJobsList())) {
      ByteString first = History.episodesOf(id);
      if (after.isEmpty() || after.startsWith(first)) {
        JobRow row = ZoneJobs.storedRow(rows, id);
        for (ByteString at = after.isEmpty() ? first : after; at != null; ) {
          if (page.isFull()) {
            return at;
          }
          row.getTransfersList()
              .forEach(it -> page.add(Place.newBuilder().setIndex(it.getLeaf()).build()));
          at = readOn(id, row, at, page, rows);
        }
        after = ByteString.EMPTY;
      }
    }
    if (!after.isEmpty()) {
      throw Refused.invalid("`after` is not from a page of these jobs; start again without it");
    }
    return after;
  }

  /** Returns where the job's episodes go on, if more are wanted. */
  private @Nullable ByteString readOn(
      String id, JobRow row, ByteString after, ProvenRecords page, Store rows) {
    Span epochs = request.getEpochsOrDefault(id, EVERY_EPOCH);
    ByteString more =
        new History(rows)
            .episodes(
                id,
                row,
                max(after, History.beforeEpoch(id, epochs.getFirst()), KEY_ORDER),
                Math.clamp(epochs.getEnd() - epochs.getFirst(), 2, EPISODES_AT_ONCE),
                episode ->
                    episode.getRecordsList().stream()
                        .filter(place -> request.getWithCopies() || place.getCopy() == 0)
                        .forEach(episode.getAdopted() ? page::addSignedAgain : page::add));
    return more == null || KEY_ORDER.compare(more, History.beforeEpoch(id, epochs.getEnd())) > 0
        ? null
        : more;
  }
}
