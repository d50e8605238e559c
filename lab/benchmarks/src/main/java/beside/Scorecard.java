package beside;

import beside.Contender.Drain;
import beside.Contender.Steady;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** One contender's runs, as a row of a Markdown table. */
record Scorecard(Contender contender, List<Drain> cold, List<Drain> warm, List<Steady> highest) {
  static final String HEADING =
      """
      | Median (range) | Cold drain, s | CPU ms a move | Warm drain, s | CPU ms a move | Highest rate held, moves/s | p99, ms | CPU ms a move |
      | --- | --- | --- | --- | --- | --- | --- | --- |\
      """;

  Scorecard(Contender contender) {
    this(contender, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  String row() {
    return String.join(
        " | ",
        "| " + contender.name(),
        cell(2, cold.stream().map(Drain::seconds).toList()),
        cell(2, cold.stream().map(Drain::cpuMsPerMove).toList()),
        cell(2, warm.stream().map(Drain::seconds).toList()),
        cell(2, warm.stream().map(Drain::cpuMsPerMove).toList()),
        cell(0, highest.stream().map(Steady::donePerSecond).toList()),
        cell(0, highest.stream().map(Steady::p99Ms).toList()),
        cell(2, highest.stream().map(Steady::cpuMsPerMove).toList()) + " |");
  }

  private static String cell(int decimals, List<Double> values) {
    if (values.isEmpty()) {
      return "not run";
    }
    String format = "# (# to #)".replace("#", "%,." + decimals + "f");
    return String.format(
        Locale.ROOT,
        format,
        Quantiles.median().compute(values),
        Collections.min(values),
        Collections.max(values));
  }
}
