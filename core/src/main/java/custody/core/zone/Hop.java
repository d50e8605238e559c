package custody.core.zone;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import custody.api.RecordType;
import custody.core.Fields;
import custody.core.rows.Episode;
import custody.core.rows.Place;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The episode of an admitted move, at either end: the zone's own record and its peer's. It is
 * stored as four varints. From format 7, a Reassign or a Retire is stored as a hop with no peer.
 *
 * @param rank twice the sealed epoch, and one more if this zone ended that epoch
 */
record Hop(long rank, long leaf, long copy, long offset) {
  static long rank(long epoch, boolean left) {
    return 2 * epoch + (left ? 1 : 0);
  }

  static Hop withoutPeer(long endedEpoch, long leaf) {
    return new Hop(rank(endedEpoch, true), leaf, 0, 0);
  }

  static List<Hop> unpack(ByteString hops) {
    var all = new ArrayList<Hop>();
    try {
      for (CodedInputStream in = hops.newCodedInput(); !in.isAtEnd(); ) {
        all.add(read(in));
      }
    } catch (IOException e) {
      throw new IllegalStateException("a row's hops are damaged", e);
    }
    return all;
  }

  /** The rank of the first, or -1 if there are none. */
  static long firstRank(byte[] hops) {
    Hop first = first(hops);
    return first == null ? -1 : first.rank();
  }

  /** Null if there are none. */
  static @Nullable Hop first(byte[] hops) {
    try {
      return hops.length == 0 ? null : read(CodedInputStream.newInstance(hops));
    } catch (IOException e) {
      throw new IllegalStateException("a row's hops are damaged", e);
    }
  }

  private static Hop read(CodedInputStream in) throws IOException {
    return new Hop(in.readUInt64(), in.readUInt64(), in.readUInt64(), in.readUInt64());
  }

  byte[] before(byte[] earlier, Fields scratch) {
    scratch.clear().varint(rank).varint(leaf).varint(copy).varint(offset);
    return Bytes.concat(scratch.toByteArray(), earlier);
  }

  long epoch() {
    return rank / 2;
  }

  Episode episode() {
    var episode = Episode.newBuilder().addRecords(Place.newBuilder().setIndex(leaf));
    if (copy == 0) {
      return episode.build();
    }
    return episode
        .addRecords(Place.newBuilder().setCopy(copy).setIndex(offset))
        .setOutcome(rank % 2 == 1 ? RecordType.ADMIT : RecordType.RECORD_TYPE_UNSPECIFIED)
        .build();
  }
}
