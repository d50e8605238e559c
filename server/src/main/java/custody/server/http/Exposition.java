package custody.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.api.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** One site's metrics, in Prometheus's text. Further labels are given as names and values. */
public final class Exposition {
  private static final String PREFIX = "custody_";

  private final Labels site;
  private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new LinkedHashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new LinkedHashMap<>();

  public Exposition(String site) {
    this.site = Labels.of("site", site);
  }

  public void gauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder().value(value.doubleValue()).labels(of(labels)).build());
  }

  public void flag(String name, String help, boolean set, String... labels) {
    gauge(name, help, set ? 1 : 0, labels);
  }

  public void counter(String name, String help, Number value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(of(labels))
                .build());
  }

  /** In seconds. One with no buckets is left out. */
  public void histogram(String name, String help, Histogram times, String... labels) {
    if (times.getCountsCount() == 0) {
      return;
    }
    var buckets = ClassicHistogramBuckets.builder();
    for (int i = 0; i < times.getCountsCount(); i++) {
      boolean bounded = i < times.getBoundsMsCount();
      buckets.bucket(
          bounded ? times.getBoundsMs(i) / 1e3 : Double.POSITIVE_INFINITY, times.getCounts(i));
    }
    histograms
        .computeIfAbsent(name, _ -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(buckets.build())
                .sum(times.getSumMs() / 1e3)
                .labels(of(labels))
                .build());
  }

  public Response response() throws IOException {
    var all = MetricSnapshots.builder();
    gauges.values().forEach(it -> all.metricSnapshot(it.build()));
    counters.values().forEach(it -> all.metricSnapshot(it.build()));
    histograms.values().forEach(it -> all.metricSnapshot(it.build()));
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, text.toString(UTF_8));
  }

  private Labels of(String... labels) {
    return site.merge(Labels.of(labels));
  }
}
