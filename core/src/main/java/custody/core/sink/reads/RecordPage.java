package custody.core.sink.reads;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.GetTakenRecordsRequest;
import custody.api.Limits;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.WantedRecord;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Store;
import custody.core.log.ArchiveFile;
import custody.core.queries.Turns;
import custody.core.sink.SinkState;
import custody.core.sink.archive.ArchiveFiles;
import custody.core.sink.archive.ArchivedList;
import custody.core.sink.ledger.Bundles;
import custody.core.sink.ledger.JobTable;
import custody.core.sink.ledger.RecordHashes;
import custody.lineage.OpenBundle;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One answer to {@code GetTakenRecords}. It is read from the rows first, and then from the archive.
 */
public final class RecordPage {
  /** Reads of the archive are made one at a time, so this bounds how long a call takes. */
  private static final int MAX_BLOCKS = 32;

  private final GetTakenRecordsRequest request;
  private final RecordsReply.Builder page = RecordsReply.newBuilder();
  private final Set<String> rosters = new LinkedHashSet<>();

  /** By the number of their bundle, the hashes of the records that the page still lacks. */
  private final NavigableMap<Long, Set<ByteString>> lacking = new TreeMap<>();

  private RecordPage(GetTakenRecordsRequest request) {
    this.request = request;
  }

  /** Answers the call, or throws {@link Refused}. */
  public static void serve(
      Caller caller,
      Request call,
      Answer answer,
      SinkState state,
      Turns turns,
      ArchiveFiles files) {
    GetTakenRecordsRequest request = call.getGetTakenRecords();
    Inputs.atMost("the request", request.getRecordsCount(), Limits.PAGE_ITEMS, "records");
    for (WantedRecord wanted : request.getRecordsList()) {
      state.shard().requireOwn(Inputs.name("a job's id", wanted.getJob()));
    }
    var page = new RecordPage(request);
    turns.readAsideThen(
        caller,
        call,
        answer,
        page::readRows,
        to -> page.readArchive(state.ledger().bundles(), files, to));
  }

  /** On any thread. */
  private void readRows(Store rows) {
    var hashes = new RecordHashes(rows);
    var bundles = new Bundles(rows);
    var blocks = new HashSet<Long>();
    for (WantedRecord wanted : request.getRecordsList()) {
      SinkJob job = JobTable.storedHead(rows, wanted.getJob());
      long position = wanted.getPosition();
      boolean isTaken = job.hasHead() && position >= 0 && position <= job.getHead().getPosition();
      long bundle = isTaken ? hashes.bundleOf(job, position) : 0;
      boolean isGiven = bundle > (wanted.getUnlessArchived() ? bundles.archived() : 0);
      if (isGiven) {
        lacking.computeIfAbsent(bundle, _ -> new HashSet<>()).add(hashes.get(job, position));
      }
      if (isGiven && bundle <= bundles.archived()) {
        ArchiveFile file = bundles.fileOf(bundle);
        blocks.add(ArchivedList.firstOf(file, ArchivedList.blockOf(file, bundle)));
      }
      page.setNextIndex(page.getNextIndex() + 1);
      if (blocks.size() == MAX_BLOCKS) {
        break;
      }
    }
    for (long number : List.copyOf(lacking.tailMap(bundles.archived(), false).keySet())) {
      Bundle bundle = bundles.get(number).getBundle();
      rosters.add(bundles.rosterOf(bundle.getCertificate()));
      add(number, bundle);
    }
  }

  private void readArchive(Bundles bundles, ArchiveFiles files, Answer answer) {
    if (lacking.isEmpty()) {
      answer.send(Reply.newBuilder().setGetTakenRecords(page.addAllRosters(rosters)));
      return;
    }
    ArchiveFile file = bundles.fileOf(lacking.firstKey());
    int block = ArchivedList.blockOf(file, lacking.firstKey());
    long first = ArchivedList.firstOf(file, block);
    files.read(
        file,
        block,
        RecordsReply.parser(),
        read -> {
          rosters.addAll(read.getRostersList());
          for (long number :
              List.copyOf(lacking.headMap(first + read.getBundlesCount()).keySet())) {
            add(number, read.getBundles((int) (number - first)));
          }
          readArchive(bundles, files, answer);
        },
        refused -> answer.send(refused.reply()));
  }

  /** A bundle may also have records that the shard refused, so only the wanted ones are given. */
  private void add(long number, Bundle bundle) {
    Set<ByteString> wanted = requireNonNull(lacking.remove(number));
    OpenBundle open = OpenBundle.open(bundle);
    page.addBundles(
        open.select(
            IntStream.range(0, open.records().size())
                .filter(offset -> wanted.contains(open.records().get(offset).hash()))
                .toArray()));
  }
}
