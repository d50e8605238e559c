package custody.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.ReadOnlyStore;
import custody.core.Store;
import custody.replication.Database;
import custody.replication.RowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replica's database, as the core sees it. */
record Rows(Database database) implements Store {
  @Override
  public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
    return database.get(key, parser);
  }

  @Override
  public <V extends MessageLite> IntFunction<@Nullable V> getAhead(
      List<ByteString> keys, Parser<V> parser) {
    return database.getAhead(keys, parser);
  }

  @Override
  public Consumer<Runnable> readAhead(List<ByteString> keys) {
    return database.readAhead(keys)::execute;
  }

  @Override
  public void put(ByteString key, byte[] encoded) {
    database.put(key, encoded);
  }

  @Override
  public void put(ByteString key, MessageLite value) {
    database.put(key, value);
  }

  @Override
  public void putLater(ByteString key, Supplier<byte[]> encoder) {
    database.putLater(key, encoder);
  }

  @Override
  public @Nullable ByteString getLarge(ByteString key) {
    return database.getLarge(key);
  }

  @Override
  public Supplier<@Nullable ByteString> getLargeLater(ByteString key) {
    return database.getLargeLater(key);
  }

  @Override
  public void putLarge(ByteString key, ByteString value) {
    database.putLarge(key, value);
  }

  @Override
  public void onlyGrows(char table) {
    database.onlyGrows(table);
  }

  @Override
  public @Nullable Shared share() {
    RowReader.Shared shared = database.share();
    return shared == null ? null : query -> shared.read(stored -> query.apply(readOnly(stored)));
  }

  @Override
  public @Nullable Copy copy() {
    RowReader.Shared shared = database.share();
    return shared == null ? null : visitor -> shared.copyTo(unchecked(visitor));
  }

  private static BiConsumer<byte[], byte[]> unchecked(RowVisitor visitor) {
    return (key, value) -> {
      try {
        visitor.visit(UnsafeByteOperations.unsafeWrap(key), UnsafeByteOperations.unsafeWrap(value));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  private static Store readOnly(RowReader stored) {
    return new ReadOnlyStore() {
      @Override
      public @Nullable ByteString getLarge(ByteString key) {
        return stored.getLarge(key);
      }

      @Override
      public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
        return stored.get(key, parser);
      }

      @Override
      public <V extends MessageLite> void scan(
          ByteString prefix,
          ByteString from,
          Parser<V> parser,
          BiPredicate<ByteString, V> visitor) {
        stored.scan(prefix, from, parser, visitor);
      }
    };
  }

  @Override
  public void delete(ByteString key) {
    database.delete(key);
  }

  @Override
  public void purgeDeletedFrom(char table) {
    database.purgeDeletedFrom(table);
  }

  @Override
  public void purgeDeletedFrom(char table, ByteString soFarBelow) {
    database.purgeDeletedFrom(table, soFarBelow);
  }

  @Override
  public void holdBack(Runnable writer) {
    database.holdBack(writer);
  }

  @Override
  public void allowUnwritten(int bytes) {
    database.allowUnwritten(bytes);
  }

  @Override
  public void writeHeldBack() {
    database.writeHeldBack();
  }

  @Override
  public <V extends MessageLite> void scan(
      ByteString prefix, ByteString from, Parser<V> parser, BiPredicate<ByteString, V> visitor) {
    database.scan(prefix, from, parser, visitor);
  }
}
