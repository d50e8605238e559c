package custody.core.peers;

import custody.api.AdvanceReply;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.HistoryPlace;
import custody.api.OldRecords;
import custody.api.Request;
import custody.api.WantedOldRecords;
import custody.core.rows.Place;
import custody.core.term.Term;
import custody.core.zone.ZoneArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Z8: offers a shard the zone's history, a page at a time, for as long as the shard asks for it.
 * The shard logs how far the zone has got, so the zone stores nothing.
 */
final class OldRecordOffers {
  private static final int RECORDS_IN_CALL = 256;

  private final Term term;
  private final ZoneArchive archive;
  private final SinkLink sink;
  private final Predicate<String> isOfShard;
  private @Nullable WantedOldRecords wanted;
  private boolean isAsking;
  private long askAtMs = Long.MIN_VALUE;

  /** The history as this leader was first asked for it. The shard keeps later records anyway. */
  private long leaves = -1;

  private long copies;

  OldRecordOffers(Term term, SinkLink sink, Predicate<String> isOfShard) {
    this.term = term;
    this.archive = term.state().archive();
    this.sink = sink;
    this.isOfShard = isOfShard;
  }

  /** Takes the shard's own reply to an advance with no bundles. */
  void onReply(AdvanceReply reply) {
    wanted = reply.hasWantedOldRecords() ? reply.getWantedOldRecords() : null;
  }

  void tick() {
    // A restored zone may have only a part of its history, until its original disks are back.
    if (wanted == null
        || isAsking
        || term.nowMs() < askAtMs
        || !sink.hasCompared()
        || term.state().restoration().isRestoredOrSearching()) {
      return;
    }
    if (leaves < 0) {
      leaves = archive.tree().size();
      copies = archive.copies();
    }
    Certificate certificate = term.certifier().newest();
    if (certificate != null && certificate.getSize() >= leaves) {
      offer(wanted.getFrom(), wanted.getPauseMs(), certificate);
    }
  }

  private void offer(HistoryPlace from, int pauseMs, Certificate certificate) {
    var offer = OldRecords.newBuilder().setFrom(from);
    List<Place> places = from.getInCopies() ? pageOfCopies(offer) : pageOfTree(offer);
    places.removeIf(place -> !isOfShard.test(archive.record(place).getJob()));
    List<Bundle> bundles = archive.prove(certificate, places);
    var advance = sink.emptyAdvance().setOldRecords(offer.addAllBundles(bundles));
    bundles.stream()
        .flatMap(bundle -> Stream.ofNullable(term.state().rosterOf(bundle.getCertificate())))
        .distinct()
        .forEach(advance::addOtherRosters);
    Runnable pause =
        () -> {
          isAsking = false;
          askAtMs = term.nowMs() + pauseMs;
        };
    isAsking = true;
    sink.ask(
        Request.newBuilder().setAdvance(advance).build(),
        reply -> {
          onReply(reply.getAdvance());
          pause.run();
        },
        pause);
  }

  private List<Place> pageOfTree(OldRecords.Builder offer) {
    var places = new ArrayList<Place>();
    long leaf = offer.getFrom().getIndex();
    for (; leaf < leaves && places.size() < RECORDS_IN_CALL; leaf++) {
      if (archive.leaf(leaf) != null) {
        places.add(Place.newBuilder().setIndex(leaf).build());
      }
    }
    offer.getNextBuilder().setInCopies(leaf >= leaves).setIndex(leaf >= leaves ? 0 : leaf);
    return places;
  }

  private List<Place> pageOfCopies(OldRecords.Builder offer) {
    var places = new ArrayList<Place>();
    long done = offer.getFrom().getIndex();
    while (done < copies && places.size() < RECORDS_IN_CALL) {
      places.addAll(archive.placesInCopy(++done));
    }
    if (done < copies) {
      offer.getNextBuilder().setInCopies(true).setIndex(done);
    }
    return places;
  }
}
