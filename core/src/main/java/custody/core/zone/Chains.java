package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Parcel;
import custody.core.Key;
import custody.core.WholeChain;
import custody.core.rows.Episode;
import custody.core.rows.KeptChain;
import custody.core.rows.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps the chain that each job arrives with, and extends it for the next hop. */
public record Chains(ZoneState zone) {
  /** Past this, a zone proves its records anew in one bundle, so signatures do not grow with hops. */
  private static final int MAX_OWN_BUNDLES = 4;

  void keep(CustodyRecord seal, Parcel parcel) {
    if (parcel.getChainCount() > 0) {
      zone.store()
          .put(
              Key.of(Keys.CHAINS, seal.getJob()),
              KeptChain.newBuilder()
                  .addAllBundles(parcel.getChainList())
                  .setEpoch(seal.getEpoch())
                  .setWhole(WholeChain.isDue(seal))
                  .build());
    }
  }

  /** Every record before one of this zone's Seals. */
  public List<Bundle> before(CustodyRecord seal, Certificate certificate) {
    String job = seal.getJob();
    if (seal.getRequestId().endsWith(WholeChain.BARE)) {
      return List.of();
    } else if (seal.getRequestId().endsWith(WholeChain.PRIMING)) {
      return zone.archive().prove(certificate, ownPlaces(seal).toList());
    }
    KeptChain kept =
        Objects.requireNonNullElse(
            zone.store().get(Key.of(Keys.CHAINS, job), KeptChain.parser()),
            KeptChain.getDefaultInstance());
    var bundles = new ArrayList<>(kept.getBundlesList());
    List<Place> places = placesFrom(kept.getEpoch(), seal);
    List<Bundle> own = bundles.stream().filter(this::isOwn).toList();
    if (!kept.getWhole()) {
      ownPlaces(seal).forEach(places::add);
    } else if (own.size() >= MAX_OWN_BUNDLES) {
      bundles.removeIf(this::isOwn);
      own.stream()
          .flatMap(bundle -> bundle.getIndexesList().stream())
          .forEach(leaf -> places.add(Place.newBuilder().setIndex(leaf).build()));
    }
    // Only a resend for a job that has since come back can have any, and it has its verdict.
    places.removeIf(place -> !Archive.covers(certificate, place));
    bundles.addAll(zone.archive().prove(certificate, places));
    return bundles;
  }

  private boolean isOwn(Bundle bundle) {
    return bundle.getCertificate().getZone().equals(zone.name());
  }

  private Stream<Place> ownPlaces(CustodyRecord seal) {
    return placesFrom(0, seal).stream().filter(place -> place.getCopy() == 0);
  }

  private List<Place> placesFrom(long epoch, CustodyRecord seal) {
    var places = new ArrayList<Place>();
    ByteString end = Keys.ending(seal.getJob(), seal.getEpoch());
    zone.store()
        .scan(
            Archive.episodesOf(seal.getJob()),
            Keys.ending(seal.getJob(), epoch),
            Episode.parser(),
            (key, episode) ->
                ByteString.unsignedLexicographicalComparator().compare(key, end) < 0
                    && places.addAll(episode.getRecordsList()));
    return places;
  }
}
