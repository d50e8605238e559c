package baseline;

import com.google.gson.Gson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Starts the zones, runs one experiment and prints one line of JSON. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    Options options;
    try {
      options = new Options(args);
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage() + "\n" + Options.USAGE);
      System.exit(2);
      return;
    }
    if (options.help) {
      System.out.println(Options.USAGE);
      return;
    }

    var report = new LinkedHashMap<String, Object>();
    report.put("mode", options.mode.name().toLowerCase(Locale.ROOT));
    report.put("zones", options.zones);
    report.put("jobs", options.jobs);
    report.put("cores", Runtime.getRuntime().availableProcessors());

    List<Zone> zones =
        IntStream.range(0, options.zones).mapToObj(i -> new Zone(options, i)).toList();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> zones.forEach(Zone::stop)));
    boolean ok = false;
    try {
      for (Zone zone : zones) zone.start();
      for (Zone zone : zones) zone.connect();
      report.put("etcd", zones.getFirst().version());
      ok = new Workload(options, zones).run(report);
      if (!ok) report.put("error", "the final custody check failed");
    } catch (Exception e) {
      report.put("error", e.toString());
    }
    report.put("ok", ok);
    System.out.println(new Gson().toJson(report));
    System.exit(ok ? 0 : 1);
  }
}
