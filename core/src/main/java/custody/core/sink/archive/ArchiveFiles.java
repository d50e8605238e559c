package custody.core.sink.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import custody.api.ListPaymentsReply;
import custody.api.Payment;
import custody.core.Refused;
import custody.core.log.ArchiveFile;
import java.util.List;
import java.util.function.Consumer;

/**
 * Where old payments and records are kept, outside the replicas. Each call ends in one of its
 * callbacks, on the loop, unless the term ends first.
 */
public interface ArchiveFiles {
  /** For a sink that has no such place. */
  ArchiveFiles NONE =
      new ArchiveFiles() {
        @Override
        public void write(
            ArchiveFile file, List<ByteString> blocks, Runnable done, Consumer<Refused> failed) {
          failed.accept(unset());
        }

        @Override
        public void check(ArchiveFile file, Runnable done, Consumer<Refused> failed) {
          failed.accept(unset());
        }

        @Override
        public <B> void read(
            ArchiveFile file,
            int block,
            Parser<B> parser,
            Consumer<B> done,
            Consumer<Refused> failed) {
          failed.accept(unset());
        }
      };

  /** Done once the file is durable, and every replica has read it back and checked it. */
  void write(ArchiveFile file, List<ByteString> blocks, Runnable done, Consumer<Refused> failed);

  /** Done once every replica has read and checked a file that was written earlier. */
  void check(ArchiveFile file, Runnable done, Consumer<Refused> failed);

  /** Gives a block, if it is what the file's description says. */
  <B> void read(
      ArchiveFile file, int block, Parser<B> parser, Consumer<B> done, Consumer<Refused> failed);

  /** The same for a block of payments. */
  default void read(
      ArchiveFile file, int block, Consumer<List<Payment>> done, Consumer<Refused> failed) {
    read(file, block, ListPaymentsReply.parser(), it -> done.accept(it.getPaymentsList()), failed);
  }

  /** An operator says that this place is the archive, so it is made if it is not there. */
  default void create(Runnable done, Consumer<Refused> failed) {
    done.run();
  }

  /** Whether nothing but its own files tells this place from an empty mount point. */
  default boolean needsLabel() {
    return false;
  }

  static Refused unset() {
    return Refused.notNow(
        "a replica of the sink has no archive; start each with --set archive=DIRECTORY, or with an off-site log");
  }
}
