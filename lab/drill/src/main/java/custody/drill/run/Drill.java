package custody.drill.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.api.Shards;
import custody.drill.ClusterLayout;
import custody.drill.Directories;
import custody.drill.DrillException;
import custody.drill.Launcher;
import custody.drill.record.MessageFile;
import custody.drill.record.RecordFiles;
import custody.drill.scenario.Scenario;
import custody.drill.scenario.ScenarioReader;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Runs a scenario and leaves its raw record, which {@code Checker} then judges. */
public final class Drill {
  private final String text;
  private final Scenario scenario;
  private final Consumer<String> narrator;

  /**
   * Reads the scenario, and starts nothing.
   *
   * @param narrator told each stage of the drill as it begins
   * @throws IllegalArgumentException naming the scenario's first bad line
   */
  public Drill(String scenarioText, Consumer<String> narrator) {
    this.text = scenarioText;
    this.scenario = ScenarioReader.parse(scenarioText);
    this.narrator = narrator;
  }

  /** Starts a fresh cluster, and stops all that it started. {@code out} is new or empty. */
  public void runOnFreshCluster(Launcher launcher, Path out) {
    var files = new RecordFiles(out);
    Directories.createEmpty(out);
    narrator.accept("Starting the cluster");
    try (var stage = new LocalStage(scenario, files, launcher)) {
      stage.start();
      play(scenario, stage, files);
    } catch (DrillException e) {
      // The logs have moved since the message was written.
      String oldLogs = new ClusterLayout(files.cluster()).logs().toString();
      throw new DrillException(
          String.valueOf(e.getMessage()).replace(oldLogs, files.logs().toString()), e);
    }
  }

  /**
   * Sends the traffic to a cluster that is already running, and leaves the jobs there.
   *
   * @param home holds federation.json and SITE/operator for each site, and may hold ZONE/worker
   */
  public void runOnCluster(Path home, Path out) {
    var layout = new ClusterLayout(home);
    var stage = new RunningStage(FederationFile.read(layout.federationFile()), layout);
    Scenario fitted = ScenarioReader.parse(text, Shards.of(stage.federation()));
    stage.checkCanPlay(fitted);
    Directories.createEmpty(out);
    play(fitted, stage, new RecordFiles(out));
  }

  private void play(Scenario played, Stage stage, RecordFiles files) {
    try (OutputStream copy = MessageFile.gzip(files.scenario())) {
      copy.write(text.getBytes(UTF_8));
      FederationFile.write(files.federation(), stage.federation());
    } catch (IOException e) {
      throw new DrillException("Cannot write in " + files.directory() + ": " + e, e);
    }
    try (var runner = new Runner(played, stage, files, narrator)) {
      runner.run();
    }
  }
}
