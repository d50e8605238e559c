package custody.cli.input;

import com.google.common.base.Splitter;
import custody.lineage.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** Labels as they are typed: "key=value", repeated or joined by commas. */
public final class LabelOptions {
  @Option(
      names = {"-l", "--label"},
      paramLabel = "KEY=VALUE",
      description = "A label of the jobs. May be repeated, or joined by commas.")
  List<String> typed = new ArrayList<>();

  public Map<String, String> get() {
    return parse(String.join(",", typed), typed.isEmpty());
  }

  /** Reads "region=eu, tier=gold". */
  public static Map<String, String> parse(String text) {
    return parse(text, text.isEmpty());
  }

  // An empty --label, as an unset shell variable gives, must not widen a drain to every job.
  private static Map<String, String> parse(String text, boolean absent) {
    var labels = new TreeMap<String, String>();
    for (String pair : absent ? List.<String>of() : Splitter.on(',').split(text)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(pair);
      if (parts.size() != 2) {
        throw new IllegalArgumentException("\"" + pair + "\" is not a label. Write KEY=VALUE");
      }
      put(labels, Columns.trim(parts.getFirst()), Columns.trim(parts.getLast()));
    }
    var _ = Labels.encode(labels);
    return labels;
  }

  /** Adds a label, unless that would silently replace another value. */
  public static void put(Map<String, String> labels, String key, String value) {
    if (!labels.computeIfAbsent(key, _ -> value).equals(value)) {
      throw new IllegalArgumentException("the label " + key + " has two values. Remove one");
    }
  }
}
