package custody.drill.check;

import custody.drill.Directories;
import custody.drill.record.JobFacts;
import custody.drill.record.MessageFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings each job's facts together through temporary files, so memory holds few jobs at a time. */
final class Shuffle implements AutoCloseable {
  private final Path directory;
  private final List<MessageFile<JobFacts>> parts;

  Shuffle(Path directory, int partCount) {
    this.directory = directory;
    this.parts =
        IntStream.range(0, partCount)
            .mapToObj(part -> MessageFile.<JobFacts>create(path(part)))
            .toList();
  }

  /** Thread-safe. */
  void add(JobFacts facts) {
    parts.get(Math.floorMod(facts.getJob().hashCode(), parts.size())).append(facts);
  }

  /** Ends the adding. Each task passes on all the facts of some jobs, one job at a time. */
  List<Runnable> tasks(Consumer<JobFacts> consumer) {
    parts.forEach(MessageFile::close);
    return IntStream.range(0, parts.size())
        .<Runnable>mapToObj(part -> () -> read(part, consumer))
        .toList();
  }

  private void read(int part, Consumer<JobFacts> consumer) {
    var jobs = new HashMap<String, JobFacts.Builder>();
    try (Stream<JobFacts> file = MessageFile.read(path(part), JobFacts.parser())) {
      file.forEach(facts ->
          jobs.computeIfAbsent(facts.getJob(), _ -> JobFacts.newBuilder()).mergeFrom(facts));
    }
    jobs.values().forEach(facts -> consumer.accept(facts.build()));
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
