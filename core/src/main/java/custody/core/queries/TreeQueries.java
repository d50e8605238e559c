package custody.core.queries;

import static java.util.Objects.requireNonNull;

import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.ListRecordsRequest;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.core.Inputs;
import custody.core.Store;
import custody.core.rows.Place;
import custody.core.zone.LeafDates;
import custody.core.zone.ZoneArchive;
import custody.core.zone.ZoneState;
import java.util.function.Function;

/** Gives auditors and peers the zone's tree: its leaves in order, and proof that it only grows. */
record TreeQueries(ZoneState state) {
  /** Returns the part that may run on any thread. */
  Function<Store, Reply.Builder> list(ListRecordsRequest request, Certificate certificate) {
    long size = certificate.getSize();
    long from =
        Long.compareUnsigned(request.getFromIndex(), size) < 0 ? request.getFromIndex() : size;
    long end = Math.min(size, from + Inputs.pageSize(request.getLimit()));
    return rows -> {
      var archive = new ZoneArchive(rows, certificate);
      var page = new ProvenRecords(archive, certificate);
      long leaf = from;
      for (; leaf < end && !page.isFull(); leaf++) {
        if (archive.leaf(leaf) == null) {
          page.addRosterAt(leaf);
        } else {
          page.add(Place.newBuilder().setIndex(leaf).build());
        }
      }
      RecordsReply.Builder reply = page.finish().setNextIndex(leaf);
      if (request.hasPeriod()) {
        reply.setPeriodLeaves(new LeafDates(rows).leavesOf(request.getPeriod(), size));
      }
      return Reply.newBuilder().setListRecords(reply);
    };
  }

  Reply.Builder consistency(GetConsistencyRequest request, Certificate certificate) {
    long oldSize = request.getOldSize();
    var reply =
        ConsistencyReply.newBuilder()
            .setOldSize(oldSize)
            .setCertificate(certificate)
            .setRoster(requireNonNull(state.rosterOf(certificate)));
    long asked = request.getNewSize();
    long newSize = asked > 0 ? Math.min(asked, certificate.getSize()) : certificate.getSize();
    if (oldSize > 0 && oldSize < newSize) {
      reply.addAllProof(state.archive().tree().proveConsistency(oldSize, newSize));
    }
    return Reply.newBuilder().setGetConsistency(reply);
  }
}
