package custody.drill.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.api.Shards;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a whole scenario, so that any mistake shows before anything starts. */
public final class ScenarioReader {
  private final Iterator<String> lines;
  private final List<Line> setUp = new ArrayList<>();
  private final List<Line> timed = new ArrayList<>();
  private int number;

  private ScenarioReader(String text) {
    this.lines = text.lines().iterator();
  }

  /** The text of a file in UTF-8, gzipped or not. */
  public static String text(InputStream file) throws IOException {
    var input = new BufferedInputStream(file);
    input.mark(2);
    boolean gzipped = (input.read() | input.read() << 8) == GZIPInputStream.GZIP_MAGIC;
    input.reset();
    byte[] bytes = (gzipped ? new GZIPInputStream(input) : input).readAllBytes();
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("The scenario is not UTF-8. Save it in that encoding.", e);
    }
  }

  /**
   * Parses JSON Lines.
   *
   * @throws IllegalArgumentException naming the first bad line, the cause and the fix
   */
  public static Scenario parse(String text) {
    return parse(text, cluster -> cluster);
  }

  /** Parses it for a cluster that has these shards, whatever the first line says. */
  public static Scenario parse(String text, Shards shards) {
    return parse(text, cluster -> cluster.withShards(shards));
  }

  private static Scenario parse(String text, UnaryOperator<Op.Cluster> amend) {
    var reader = new ScenarioReader(text);
    try {
      return reader.read(amend);
    } catch (BadLine e) {
      throw new IllegalArgumentException(
          "Scenario line " + Math.max(1, reader.number) + ": " + e.getMessage(), e);
    }
  }

  private Scenario read(UnaryOperator<Op.Cluster> amend) {
    Fields first = nextLine();
    if (first == null) {
      throw new BadLine("the file is empty. Begin with {\"op\":\"cluster\",\"zones\":3}.");
    }
    Op.Cluster cluster = amend.apply(OpReader.cluster(first));
    first.refuseOthers();
    var jobs = new JobNames();
    var ops = new OpReader(cluster, jobs);
    for (Fields fields = nextLine(); fields != null; fields = nextLine()) {
      double atMs = fields.number("at_ms", Integer.MAX_VALUE, Line.SET_UP);
      Op op = ops.read(fields, atMs);
      fields.refuseOthers();
      add(new Line(number, atMs, op));
    }
    return new Scenario(cluster, jobs, List.copyOf(setUp), List.copyOf(timed));
  }

  private void add(Line line) {
    if (!timed.isEmpty() && line.atMs() < timed.getLast().atMs()) {
      throw new BadLine(
          line.isTimed()
              ? "\"at_ms\" is earlier than the line before. Sort the lines by it."
              : "set-up comes before timed lines. Move it up, or give it an \"at_ms\".");
    }
    (line.isTimed() ? timed : setUp).add(line);
  }

  private @Nullable Fields nextLine() {
    while (lines.hasNext()) {
      String line = lines.next();
      number++;
      if (!line.isBlank()) {
        return Fields.parse(line);
      }
    }
    return null;
  }
}
