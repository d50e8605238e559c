package custody.core.queries;

import static java.util.Objects.requireNonNull;

import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.ListRecordsRequest;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.rows.Place;
import custody.core.zone.ZoneState;
import java.util.ArrayList;

/** Gives auditors and peers the zone's tree: its leaves in order, and proof that it only grows. */
record Evidence(ZoneState state) {
  private static final int LEAVES_PER_STEP = 128;

  Work list(ListRecordsRequest request, Certificate certificate, Answer answer) {
    long size = certificate.getSize();
    long from =
        Long.compareUnsigned(request.getFromIndex(), size) < 0 ? request.getFromIndex() : size;
    long end = Math.min(size, from + Inputs.pageSize(request.getLimit()));
    var page = new ProvenRecords(state, certificate);
    return new Work() {
      private long leaf = from;

      @Override
      public boolean step() {
        var places = new ArrayList<Place>();
        for (long stop = Math.min(end, leaf + LEAVES_PER_STEP); leaf < stop; leaf++) {
          if (state.archive().leaf(leaf) == null) {
            page.addRosterAt(leaf);
          } else {
            places.add(Place.newBuilder().setIndex(leaf).build());
          }
        }
        page.add(places);
        if (leaf < end && !page.isFull()) {
          return true;
        }
        RecordsReply.Builder reply = page.finish().setNextIndex(leaf);
        if (request.hasPeriod()) {
          reply.setPeriodLeaves(state.dates().leavesOf(request.getPeriod(), size));
        }
        answer.send(Reply.newBuilder().setListRecords(reply));
        return false;
      }
    };
  }

  Reply.Builder consistency(GetConsistencyRequest request, Certificate certificate) {
    long oldSize = request.getOldSize();
    var reply =
        ConsistencyReply.newBuilder()
            .setOldSize(oldSize)
            .setCertificate(certificate)
            .setRoster(requireNonNull(state.rosterOf(certificate)));
    if (oldSize > 0 && oldSize < certificate.getSize()) {
      reply.addAllProof(state.archive().tree().proveConsistency(oldSize, certificate.getSize()));
    }
    return Reply.newBuilder().setGetConsistency(reply);
  }
}
