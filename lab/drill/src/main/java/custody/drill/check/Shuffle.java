package custody.drill.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.drill.Directories;
import custody.drill.record.JobFacts;
import custody.drill.record.MessageFile;
import custody.drill.record.PackedFacts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings each job's facts together through temporary files, so memory holds few jobs at a time. */
final class Shuffle implements AutoCloseable {
  private final Path directory;
  private final List<MessageFile<PackedFacts>> parts;

  Shuffle(Path directory, int partCount) {
    this.directory = directory;
    this.parts =
        IntStream.range(0, partCount)
            .mapToObj(part -> MessageFile.<PackedFacts>create(path(part)))
            .toList();
  }

  /** Thread-safe. */
  void add(JobFacts facts) {
    var packed = PackedFacts.newBuilder().setJob(facts.getJob()).setFacts(facts.toByteString());
    parts.get(Math.floorMod(facts.getJob().hashCode(), parts.size())).append(packed.build());
  }

  /** Ends the adding. Each task passes on all the facts of some jobs, one job at a time. */
  List<Runnable> tasks(Consumer<JobFacts> consumer) {
    parts.forEach(MessageFile::close);
    return IntStream.range(0, parts.size())
        .<Runnable>mapToObj(part -> () -> read(part, consumer))
        .toList();
  }

  private void read(int part, Consumer<JobFacts> consumer) {
    var jobs = new HashMap<String, List<ByteString>>();
    try (Stream<PackedFacts> file = MessageFile.read(path(part), PackedFacts.parser())) {
      file.forEach(
          it -> jobs.computeIfAbsent(it.getJob(), _ -> new ArrayList<>()).add(it.getFacts()));
    }
    jobs.values().forEach(pieces -> consumer.accept(unpack(pieces)));
  }

  private static JobFacts unpack(List<ByteString> pieces) {
    var facts = JobFacts.newBuilder();
    try {
      for (ByteString piece : pieces) {
        facts.mergeFrom(piece);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the facts were encoded here", e);
    }
    return facts.build();
  }

  private Path path(int part) {
    return directory.resolve(part + ".pb.gz");
  }

  @Override
  public void close() {
    parts.forEach(MessageFile::close);
    Directories.delete(directory);
  }
}
