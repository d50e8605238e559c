package custody.client.audit;

import custody.api.GetSinkRequest;
import custody.api.GetZoneRequest;
import custody.api.Losses;
import custody.api.Mark;
import custody.api.Reply;
import custody.api.Request;
import custody.client.audit.Finding.Check;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Checks that no shard of the sink has lost what it confirmed, by showing it each zone's mark. So
 * it also finds a loss that only a zone which is cut off from the sink knows of.
 */
final class LedgerCheck {
  private final Inquiry inquiry;

  /** Also those of earlier runs, since the zones may have been restored with the sink. */
  private final List<List<Mark>> zonesMarks = new ArrayList<>();

  LedgerCheck(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  List<Finding> run() {
    zonesMarks.addAll(Inquiry.concurrently(inquiry.zones(), this::marksOf));
    return Inquiry.concurrently(
            IntStream.range(0, inquiry.shards().count()).boxed().toList(), this::check)
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private List<Mark> marksOf(String zone) {
    Reply reply =
        inquiry.ask(zone, Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()));
    return reply == null ? List.of() : reply.getGetZone().getSinkMarksList();
  }

  private Optional<Finding> check(int shard) {
    String site = inquiry.shards().site(shard);
    var marks = new ArrayList<>(List.of(Mark.getDefaultInstance()));
    zonesMarks.stream()
        .filter(held -> shard < held.size())
        .forEach(held -> marks.add(held.get(shard)));
    return Inquiry.concurrently(marks, mark -> problem(site, mark)).stream()
        .flatMap(Optional::stream)
        .findFirst()
        .map(problem -> new Finding(Check.LEDGER, site, problem));
  }

  private Optional<String> problem(String shard, Mark mark) {
    Reply reply =
        inquiry.ask(
            shard,
            Request.newBuilder().setMark(mark).setGetSink(GetSinkRequest.getDefaultInstance()));
    return reply == null ? Optional.empty() : Losses.in(reply.getGetSink());
  }
}
