package custody.core.sink.archive;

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

  /** Goes round the files of one list. */
  private final class Round {
    private final LostFiles lost;
    private final ArchivedList list;
    private long checkedThrough;
    private long pass;

    Round(LostFiles lost, long random) {
      this.lost = lost;
      list = lost.list();
      checkedThrough = Math.floorMod(random, Math.max(1, list.archived()));
      pass = random >>> Integer.SIZE;
    }

    void checkNextFile(Runnable passed) {
      if (list.archived() == 0) {
        passed.run();
        return;
      }
      if (checkedThrough == list.archived()) {
        checkedThrough = 0;
        pass++;
      }
      long first = checkedThrough + 1;
      Runnable goOn =
          () -> {
            checkedThrough = list.lastInFileOf(first);
            passed.run();
          };
      if (lost.has(first)) {
        lost.recheck(first, goOn);
        return;
      }
      ArchiveFile file = list.fileOf(first);
      files.read(
          file,
          (int) (pass % file.getBlocksCount()),
          Empty.parser(),
          _ -> goOn.run(),
          refused -> {
            lost.suspect(file);
            onChecked(refused.reason(), () -> lost.has(first));
          });
    }
  }

  private final ArchiveFiles files;
  private final ArchiveIdentity identity;
  private final Host host;
  private final Round payments;
  private final Round bundles;
  private long nextMs;
  private String problem = "";

  /** Whether an operator has since given up what the last check could not read. */
  private BooleanSupplier isGivenUp = () -> false;

  ArchiveWatch(
      ArchiveFiles files,
      ArchiveIdentity identity,
      LostFiles lostPayments,
      LostFiles lostBundles,
      Host host,
      long random) {
    this.files = files;
    this.identity = identity;
    this.host = host;
    payments = new Round(lostPayments, random);
    bundles = new Round(lostBundles, random);
    nextMs = host.monotonicMs();
  }

  String problem() {
    return isGivenUp.getAsBoolean() ? "" : problem;
  }

  void tick(boolean isServing) {
    if (host.monotonicMs() < nextMs || identity.isLabelling()) {
      return;
    }
    nextMs = Long.MAX_VALUE;
    ArchiveFile label = identity.currentLabel();
    if (label != null) {
      identity.require(
          this::checkNextFiles,
          refused -> onChecked(refused.reason(), () -> !label.equals(identity.currentLabel())));
    } else if (isServing && identity.wantsEarlyLabel()) {
      // No command need have made the archive yet.
      identity.require(this::onPassed, _ -> onPassed());
    } else {
      checkNextFiles();
    }
  }

  private void checkNextFiles() {
    payments.checkNextFile(() -> bundles.checkNextFile(this::onPassed));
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
