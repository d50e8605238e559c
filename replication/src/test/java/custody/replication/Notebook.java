package custody.replication;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A state machine that keeps numbered notes. An entry is a note, then optional padding after a
 * space; the note "erase" deletes all earlier rows, "strike-N" erases the text of one, "poison"
 * throws, and "format-5" raises the format.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
final class Notebook implements StateMachine<ByteString> {
  static final String STRUCK = "struck";

  final List<String> notes = new CopyOnWriteArrayList<>();
  final List<String> messages = new CopyOnWriteArrayList<>();
  volatile long leadingTerm;
  volatile int loads;
  volatile int applies;
  volatile CompletableFuture<Boolean> mayDecode = CompletableFuture.completedFuture(true);
  int newestFormat = 5;
  private final char table;
  private @Nullable Database database;

  /** Each note is a row of this table. */
  Notebook(char table) {
    this.table = table;
  }

  @Override
  public ByteString decode(ByteString entry) {
    mayDecode.join();
    return entry;
  }

  @Override
  public int newestFormat() {
    return newestFormat;
  }

  @Override
  public int formatOf(ByteString entry) {
    return note(entry).equals("format-5") ? 5 : 4;
  }

  @Override
  public void load(Database rows) {
    database = rows;
    rows.purgeDeletedFrom(table);
    List<String> stored = new ArrayList<>();
    ByteString prefix = key(0).substring(0, 1);
    rows.scan(prefix, prefix, BytesValue.parser(), (_, row) -> stored.add(note(row.getValue())));
    notes.clear();
    notes.addAll(stored);
    loads = loads + 1;
  }

  @Override
  public void apply(ByteString entry) {
    Database rows = requireNonNull(database);
    String note = note(entry);
    if (note.startsWith("strike-")) {
      int number = Integer.parseInt(note.substring("strike-".length()));
      rows.delete(key(number));
      rows.put(key(number), BytesValue.of(ByteString.copyFromUtf8(STRUCK)));
      notes.set(number, STRUCK);
      return;
    }
    ByteString row = BytesValue.of(entry).toByteString();
    if (table == Database.LARGE_VALUES) {
      rows.putLarge(key(notes.size()), row.substring(0, row.size() - entry.size()).concat(entry));
    } else {
      rows.put(key(notes.size()), row.toByteArray());
    }
    if (note.equals("poison")) {
      throw new IllegalStateException("poisoned");
    }
    notes.add(note);
    applies = applies + 1;
    if (note.equals("erase")) {
      for (int i = 0; i < notes.size(); i++) {
        rows.delete(key(i));
      }
      notes.clear();
    }
  }

  @Override
  public void onLeading(long term) {
    leadingTerm = term;
  }

  @Override
  public void onDeposed() {
    leadingTerm = 0;
  }

  @Override
  public void onMessage(int from, ByteString message) {
    messages.add(from + ":" + message.toStringUtf8());
  }

  @Override
  public boolean mayOvertakeEntries(ByteString message) {
    return message.toStringUtf8().equals("urgent");
  }

  private ByteString key(int number) {
    return ByteString.copyFromUtf8("%c%09d".formatted(table, number));
  }

  private static String note(ByteString entry) {
    return entry.substring(0, Math.min(64, entry.size())).toStringUtf8().split(" ", 2)[0];
  }
}
