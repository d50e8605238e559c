package custody.core;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Envelopes;
import custody.api.Parcel;
import custody.core.log.Command;
import custody.core.log.Entry;
import custody.core.log.ReceiveJobs;
import custody.core.zone.Parcels;
import custody.core.zone.PreparedSeals;
import custody.lineage.Hashes;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log entry, with the work on it that needs no state already done, so any thread can do that. */
public final class Committed {
  /** The newest format of entry that this release can apply. */
  public static final int FORMAT = 8;

  private final Entry entry;
  private @Nullable ByteString bytes;
  private @Nullable ByteString hash;
  private final IdentityHashMap<Bundle, OpenBundle> opened = new IdentityHashMap<>();

  private final IdentityHashMap<ReceiveJobs, PreparedSeals> preparedByCommand =
      new IdentityHashMap<>();
  private final List<OpenBundle> toCertify = new ArrayList<>();
  private final List<Runnable> readAhead = new ArrayList<>();
  private final Function<Parcel, ByteString> hashOf;

  public Committed(Entry entry) {
    this(entry, Parcels::hashOf);
  }

  /** For a caller that has hashed a state already. */
  public Committed(Entry entry, Function<Parcel, ByteString> hashOf) {
    this.hashOf = hashOf;
    checkFormat(entry.getFormat());
    this.entry = entry;
    for (Command command : entry.getCommandsList()) {
      if (command.hasReceive()) {
        open(command.getReceive().getEnvelopes());
        if (opened(command.getReceive().getEnvelopes().getSeals()) != null) {
          preparedByCommand.put(command.getReceive(), preparedSeals(command.getReceive()));
        }
      } else if (command.hasUndecidedReceive()) {
        open(command.getUndecidedReceive());
      } else if (command.hasSettle()) {
        openToCertify(command.getSettle().getVerdicts());
      } else if (command.hasUndecidedSettle()) {
        openToCertify(command.getUndecidedSettle());
      } else if (command.hasSinkCall()) {
        AdvanceRequest advance = command.getSinkCall().getRequest().getAdvance();
        advance.getBundlesList().forEach(this::openToCertify);
        advance.getOldRecords().getBundlesList().forEach(this::open);
      }
    }
  }

  /** Stops a replica that cannot apply entries of this format. */
  public static void checkFormat(int format) {
    if (format < 0 || format > FORMAT) {
      throw new IllegalStateException(
          "the log has entries of format " + format + "; run a newer release");
    }
  }

  public static Committed parse(ByteString bytes) {
    try {
      var committed = new Committed(EntryCodec.decode(bytes));
      committed.bytes = bytes;
      if (committed.commands().stream().anyMatch(Command::hasSinkCall)) {
        committed.hash = committed.hash();
      }
      return committed;
    } catch (IOException e) {
      throw new IllegalStateException("the log has an entry that cannot be read", e);
    }
  }

  /** An entry of these commands, in the newest format. */
  public static Entry entry(long timeMs, List<Command> commands) {
    return entry(Format.NEWEST, timeMs, commands);
  }

  /**
   * An entry for a site that has this format. If a command raises the format, the entry already
   * states the new one, so that a replica of an earlier release applies no part of it.
   */
  public static Entry entry(Format format, long timeMs, List<Command> commands) {
    int stated = format.number();
    for (Command command : commands) {
      stated = Math.max(stated, command.getUseFormat());
    }
    return Entry.newBuilder().setFormat(stated).setTimeMs(timeMs).addAllCommands(commands).build();
  }

  /** The bundle's records, or null if its proof does not lead to its certificate's root. */
  public static @Nullable OpenBundle tryOpen(Bundle bundle) {
    try {
      return OpenBundle.open(bundle);
    } catch (LineageException _) {
      return null;
    }
  }

  /** Of its bytes in the log, and so the same at every replica, whichever release it runs. */
  public ByteString hash() {
    return hash != null ? hash : Hashes.sha256(bytes());
  }

  /** As the log has them. */
  public ByteString bytes() {
    return bytes == null ? entry.toByteString() : bytes;
  }

  public int format() {
    return entry.getFormat();
  }

  public long timeMs() {
    return entry.getTimeMs();
  }

  public List<Command> commands() {
    return entry.getCommandsList();
  }

  /** As {@link #tryOpen}, for a bundle in this entry. */
  public @Nullable OpenBundle opened(Bundle bundle) {
    return opened.get(bundle);
  }

  /** For a run whose Seals this entry has opened, though format 1 logged no decisions on them. */
  public PreparedSeals preparedSeals(ReceiveJobs run) {
    PreparedSeals ready = preparedByCommand.get(run);
    OpenBundle seals = Objects.requireNonNull(opened(run.getEnvelopes().getSeals()));
    return ready != null ? ready : new PreparedSeals(run, seals, timeMs(), hashOf);
  }

  public Collection<PreparedSeals> allPreparedSeals() {
    return preparedByCommand.values();
  }

  /** Each hands the state some rows that were read for this entry on another thread. */
  public List<Runnable> readAhead() {
    return readAhead;
  }

  /** The bundles whose certificates applying the entry will check. */
  public List<OpenBundle> toCertify() {
    return toCertify;
  }

  private void open(Envelopes envelopes) {
    openToCertify(envelopes.getSeals());
    envelopes.getUnconfirmedList().forEach(this::open);
  }

  private void openToCertify(Bundle bundle) {
    open(bundle);
    Stream.ofNullable(opened(bundle)).forEach(toCertify::add);
  }

  private void open(Bundle bundle) {
    OpenBundle open = tryOpen(bundle);
    if (open != null) {
      opened.put(bundle, open);
    }
  }
}
