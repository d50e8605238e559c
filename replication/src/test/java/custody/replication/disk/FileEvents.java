package custody.replication.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Sees real writes and syncs, through the JDK's flight recorder. Killing a process cannot. */
final class FileEvents {
  private static final String WRITE = "jdk.FileWrite";
  private static final String SYNC = "jdk.FileForce";

  /** Work on files. */
  interface Action {
    void run() throws IOException;
  }

  private FileEvents() {}

  /** Such as "write log/1" and "sync log", in order and without immediate repeats. */
  static List<String> during(Path root, Action action) throws IOException {
    Path dump = Files.createTempFile("file-events", ".jfr");
    try (var recording = new Recording()) {
      recording.enable(WRITE).withoutThreshold().with("throttle", "off");
      recording.enable(SYNC).withoutThreshold();
      // JDK 25 reports a write at a given position only while reads are enabled.
      recording.enable("jdk.FileRead").withThreshold(Duration.ofDays(1));
      recording.start();
      action.run();
      recording.stop();
      recording.dump(dump);
      var steps = new ArrayList<String>();
      RecordingFile.readAllEvents(dump).stream()
          .filter(event -> String.valueOf(event.getString("path")).startsWith(root.toString()))
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> describe(root, event))
          .filter(step -> steps.isEmpty() || !steps.getLast().equals(step))
          .forEach(steps::add);
      return steps;
    } finally {
      Files.delete(dump);
    }
  }

  private static String describe(Path root, RecordedEvent event) {
    String verb = event.getEventType().getName().equals(SYNC) ? "sync " : "write ";
    return verb + root.relativize(Path.of(event.getString("path")));
  }
}
