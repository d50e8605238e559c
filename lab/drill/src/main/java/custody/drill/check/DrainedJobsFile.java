package custody.drill.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import custody.api.CustodyRecord;
import custody.api.DrainedJob;
import custody.api.MoveTimes;
import custody.drill.DrillException;
import custody.drill.check.Chain.Transfer;
import custody.drill.record.Drained;
import custody.drill.record.MessageFile;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * A gzipped CSV file with a row for each job that a drain moved. Moments are in ms after the run
 * began, by the clock of the zone that noted them. The last five columns are the {@link MoveTimes},
 * and are empty unless the zone gave them. Many threads may add to it.
 */
final class DrainedJobsFile implements AutoCloseable {
  private static final String HEADER =
      "line,job,epoch,to,bytes,one_way_ms,stopped_at,admitted_at,done_at,"
          + "stopping_ms,sealing_ms,signing_ms,verdict_ms,sink_ms";
  private static final Joiner COMMAS = Joiner.on(',');

  private final Path path;
  private final Timeline timeline;
  private final Writer out;

  DrainedJobsFile(Path path, Timeline timeline) throws IOException {
    this.path = path;
    this.timeline = timeline;
    out = new BufferedWriter(new OutputStreamWriter(MessageFile.gzip(path), UTF_8));
    write(HEADER);
  }

  void add(History history) {
    Set<Long> epochs = new HashSet<>();
    for (Drained drained : history.facts().getDrainedList()) {
      Transfer transfer = history.chain().transfer(drained.getJob().getEpoch() - 1);
      CustodyRecord admit = transfer == null ? null : transfer.opening();
      if (transfer != null && admit != null && epochs.add(drained.getJob().getEpoch())) {
        write(row(drained, history.firstState().size(), transfer.seal(), admit));
      }
    }
  }

  private String row(Drained drained, int bytes, CustodyRecord seal, CustodyRecord admit) {
    DrainedJob job = drained.getJob();
    long begunMs = timeline.begun.getTimeUs() / 1000;
    long stoppedMs = seal.getTimeMs() - begunMs;
    // A new leader does not know when its predecessor's moves were done.
    long doneMs = job.getDoneMs() == 0 ? drained.getHeardUs() / 1000 : job.getDoneMs();
    return COMMAS.join(
        drained.getLine(),
        '"' + job.getJob().replace("\"", "\"\"") + '"',
        job.getEpoch(),
        job.getTo(),
        bytes,
        timeline.links.oneWayUs(drained.getFrom(), job.getTo(), stoppedMs * 1000) / 1000,
        stoppedMs,
        admit.getTimeMs() - begunMs,
        doneMs - begunMs,
        job.hasTimes() ? columns(job.getTimes()) : ",,,,");
  }

  private static String columns(MoveTimes times) {
    return COMMAS.join(
        times.getStoppingMs(),
        times.getSealingMs(),
        times.getSigningMs(),
        times.getVerdictMs(),
        times.getSinkMs());
  }

  private synchronized void write(String line) {
    try {
      out.write(line + "\n");
    } catch (IOException e) {
      throw new DrillException("Cannot write " + path + ": " + e, e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
