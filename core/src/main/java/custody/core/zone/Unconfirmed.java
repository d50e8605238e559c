package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.core.rows.Place;
import custody.core.rows.UnconfirmedRow;

/** A record that the sink has yet to confirm. The last two are its {@link Place}. */
public record Unconfirmed(long position, ByteString hash, long copy, long index) {
  Unconfirmed(long position, ByteString hash, Place place) {
    this(position, hash, place.getCopy(), place.getIndex());
  }

  static Unconfirmed of(UnconfirmedRow row) {
    return new Unconfirmed(row.getPosition(), row.getHash(), row.getPlace());
  }

  /** Whether it is in the zone's own tree, where its index is its leaf. */
  public boolean isOwn() {
    return copy == 0;
  }

  public Place place() {
    return Place.newBuilder().setCopy(copy).setIndex(index).build();
  }

  public UnconfirmedRow row() {
    return UnconfirmedRow.newBuilder()
        .setPosition(position)
        .setHash(hash)
        .setPlace(place())
        .build();
  }
}
