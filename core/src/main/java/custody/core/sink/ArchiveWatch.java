package custody.core.sink;

import com.google.protobuf.Empty;
import custody.core.Host;
import custody.core.log.ArchiveFile;
import java.util.function.BooleanSupplier;

/**
 * Reads a block of each archived file in turn, so that a lost file, mount or setting is reported
 * before a job needs it. It stays at one that fails until that loss is accepted, and takes each
 * file's next block on each pass. Each leader begins at a place of its own, since a whole round can
 * take longer than a term.
 */
final class ArchiveWatch {
  private static final int EVERY_MS = 1000;

  private final ArchivedList list;
  private final ArchiveFiles files;
  private final ArchiveIdentity identity;
  private final LostFiles lost;
  private final Host host;
  private long checkedThrough;
  private long pass;
  private long nextMs;
  private String problem = "";

<<<<<<< HEAD
  /** Whether an operator has since given up what the last check could not read. */
  private BooleanSupplier isGivenUp = () -> false;

  ArchiveWatch(
      Ledger ledger,
      ArchiveFiles files,
      ArchiveIdentity identity,
      LostFiles lost,
      Host host,
      long random) {
    this.identity = identity;
    this.lost = lost;
    this.payments = ledger.payments();
=======
  ArchiveWatch(ArchivedList list, ArchiveFiles files, Host host, long random) {
    this.list = list;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
    this.files = files;
    this.host = host;
    nextMs = host.monotonicMs();
    checkedThrough = Math.floorMod(random, Math.max(1, list.archived()));
    pass = random >>> Integer.SIZE;
  }

  String problem() {
    return isGivenUp.getAsBoolean() ? "" : problem;
  }

<<<<<<< HEAD
  void tick(boolean isServing) {
    if (host.monotonicMs() < nextMs || identity.isLabelling()) {
      return;
    }
    nextMs = Long.MAX_VALUE;
    ArchiveFile label = identity.currentLabel();
    if (label != null) {
      identity.require(
          this::checkNextFile,
          refused -> onChecked(refused.reason(), () -> !label.equals(identity.currentLabel())));
    } else if (isServing && identity.wantsEarlyLabel()) {
      // The directory need not exist yet.
      identity.require(this::onPassed, _ -> onPassed());
    } else {
      checkNextFile();
    }
  }

  private void checkNextFile() {
    if (payments.archived() == 0) {
      onPassed();
=======
  void tick() {
    if (list.archived() == 0 || host.monotonicMs() < nextMs) {
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
      return;
    }
    if (checkedThrough == list.archived()) {
      checkedThrough = 0;
      pass++;
    }
<<<<<<< HEAD
    long first = checkedThrough + 1;
    Runnable goOn =
        () -> {
          checkedThrough = payments.lastInFileOf(first);
          onPassed();
        };
    if (lost.has(first)) {
      lost.recheck(first, goOn);
      return;
    }
    ArchiveFile file = payments.fileOf(first);
    files.read(
        file,
        (int) (pass % file.getBlocksCount()),
        _ -> goOn.run(),
        refused -> {
          lost.suspect(file);
          onChecked(refused.reason(), () -> lost.has(first));
        });
=======
    nextMs = Long.MAX_VALUE;
    ArchiveFile file = list.fileOf(checkedThrough + 1);
    files.read(
        file,
        (int) (pass % file.getBlocksCount()),
        Empty.parser(),
        _ -> {
          checkedThrough = file.getLast();
          onChecked("");
        },
        refused -> onChecked(refused.reason()));
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }

  private void onPassed() {
    onChecked("", () -> false);
  }

  private void onChecked(String found, BooleanSupplier isAccepted) {
    problem = found;
    isGivenUp = isAccepted;
    nextMs = host.monotonicMs() + EVERY_MS;
  }
}
