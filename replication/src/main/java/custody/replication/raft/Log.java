package custody.replication.raft;

import custody.replication.proto.LogRecord;
import custody.replication.proto.Membership;
import custody.replication.proto.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries. An append is durable after {@link #sync}; other changes, on return. */
public interface Log {
  /** The entry before the first. The rows on disk hold everything up to it. */
  Position base();

  Position last();

  long synced();

  /** The term of the base or of an entry after it; otherwise 0. */
  long termAt(long index);

  /** The entry, or null if the log does not hold it. */
  @Nullable LogRecord read(long index);

  /** The memberships in the entries after the index, oldest first. */
  List<Membership> membershipsAfter(long index);

  void append(LogRecord record);

  void sync();

  void truncateFrom(long index);

  /** Empties the log, and gives it a new base. */
  void restartAfter(Position base);

  default Position positionAt(long index) {
    return Position.newBuilder().setTerm(termAt(index)).setIndex(index).build();
  }

  default boolean holds(Position position) {
    return termAt(position.getIndex()) == position.getTerm();
  }
}
