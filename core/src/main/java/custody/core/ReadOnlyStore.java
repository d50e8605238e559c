package custody.core;

import com.google.protobuf.ByteString;

/** What {@link Store#share} gives a query. Tables may be opened on it, but not changed. */
public interface ReadOnlyStore extends Store {
  @Override
  default void put(ByteString key, byte[] encoded) {
    throw new UnsupportedOperationException("these rows are only for reading");
  }

  @Override
  default void delete(ByteString key) {
    throw new UnsupportedOperationException("these rows are only for reading");
  }

  @Override
  default void holdBack(Runnable writer) {}

  @Override
  default void writeHeldBack() {}

  @Override
  default Copy copy() {
    throw new UnsupportedOperationException("these rows are only for a query");
  }

  @Override
  default Shared share() {
    return query -> query.apply(this);
  }
}
