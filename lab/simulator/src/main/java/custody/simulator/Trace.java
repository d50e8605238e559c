package custody.simulator;

import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import custody.api.CustodyRecord;
import custody.lineage.HashedRecord;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a run did: always as a digest, by which a replay is compared, and as text on request. */
final class Trace {
  private static final Pattern BINARY_FIELD =
      Pattern.compile(
          "\\b(?:hash|root|root_key|proof|signature|records|roster|state|opening): \"(?:[^\"\\\\]|\\\\.)*+\" ?");

  private final Timeline time;
  private final @Nullable Consumer<String> printer;
  private final EnumSet<Rarity> reached = EnumSet.noneOf(Rarity.class);
  private long digest;

  Trace(Timeline time, @Nullable Consumer<String> printer) {
    this.time = time;
    this.printer = printer;
  }

  @FormatMethod
  void note(String format, Object... arguments) {
    mix(format.hashCode());
    if (printer != null) {
      printer.accept("%7d %s".formatted(time.nowMs(), format.formatted(arguments)));
    }
  }

  void message(String from, String to, Message body) {
    mix(body.getSerializedSize());
    if (printer != null) {
      printer.accept("%7d   %s -> %s %s".formatted(time.nowMs(), from, to, describe(body)));
    }
  }

  /** Leaves out hashes, signatures and records. Records get lines of their own as they commit. */
  static String describe(Message message) {
    String text = TextFormat.printer().emittingSingleLine(true).printToString(message);
    return BINARY_FIELD.matcher(text).replaceAll("");
  }

  void record(HashedRecord hashed) {
    CustodyRecord record = hashed.record();
    mix(hashed.hash().hashCode());
    note(
        "%s commits %s of %s at %d, epoch %d %s %s",
        record.getZone(),
        record.getType(),
        record.getJob(),
        record.getPosition(),
        record.getEpoch(),
        record.getPeer(),
        record.getReason());
  }

  void reach(Rarity rarity) {
    reached.add(rarity);
  }

  void reachIf(boolean happened, Rarity rarity) {
    if (happened) {
      reach(rarity);
    }
  }

  Set<Rarity> reached() {
    return reached;
  }

  long digest() {
    return digest;
  }

  private void mix(int value) {
    digest = (digest * 31 + time.nowMs()) * 31 + value;
  }
}
