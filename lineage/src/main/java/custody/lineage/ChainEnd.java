package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.RecordType;

/** What {@link Succession} needs of a {@link Head}, for those who keep one in their own fields. */
public interface ChainEnd {
  RecordType type();

  long position();

  long epoch();

  String zone();

  String peer();

  String kind();

  String labels();

  boolean hasHash(ByteString hash);

  /** A head as it is sent and stored. */
  record Of(Head head) implements ChainEnd {
    @Override
    public RecordType type() {
      return head.getType();
    }

    @Override
    public long position() {
      return head.getPosition();
    }

    @Override
    public long epoch() {
      return head.getEpoch();
    }

    @Override
    public String zone() {
      return head.getZone();
    }

    @Override
    public String peer() {
      return head.getPeer();
    }

    @Override
    public String kind() {
      return head.getKind();
    }

    @Override
    public String labels() {
      return head.getLabels();
    }

    @Override
    public boolean hasHash(ByteString hash) {
      return head.getHash().equals(hash);
    }
  }
}
