package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Calls;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.cli.e2e.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that a tool has saved again pays nothing twice. */
class SavedAgainTest {
  private static final List<String> JOBS =
      List.of("+49151", "00412877", "2027-01-10", "2027.10", "46100", "903", "Mar-27", "till");

  @TempDir Path home;
  @AutoClose ScriptedFederation sites;
  private volatile long lastStep;
  private volatile String silent = "";
  private final List<Request> changes = new CopyOnWriteArrayList<>();

  @BeforeEach
  void start() throws IOException {
    sites = new ScriptedFederation(home);
    sites.script = this::answer;
  }

  /** The job "till" consumed the key 0417 in its first step, and has the others in its inbox. */
  private @Nullable Reply answer(String site, Request request) {
    if (site.equals(silent)) {
      return null;
    }
    Reply.Builder reply = sites.calmAnswer(site, request).toBuilder();
    switch (request.getCallCase()) {
      case GET_HEADS -> {
        for (SinkJob.Builder job : reply.getGetHeadsBuilder().getJobsBuilderList()) {
          if (job.getJob().equals("far-till")) {
            job.getHeadBuilder().setZone("z02");
          } else if (!JOBS.contains(job.setLastStep(lastStep).getJob())) {
            job.clearHead();
          }
        }
      }
      case LIST_HEADS ->
          JOBS.stream()
              .filter(it -> it.compareTo(request.getListHeads().getAfter()) > 0)
              .filter(it -> sites.directory.shards().siteOf(it).equals(site))
              .forEach(it ->
                  reply.getListHeadsBuilder().addJobsBuilder().setJob(it).setReservedBy("z01"));
      case JOB_HISTORY -> {
        var history = reply.getJobHistoryBuilder().setFound(true);
        switch (request.getJobHistory().getPart()) {
          case STEPS -> {
            if (request.getJobHistory().getAfter() == 0) {
              history
                  .addStepsBuilder()
                  .setStep(1)
                  .addInstructionsBuilder()
                  .setNumber(1)
                  .setKey("0417");
            }
          }
          case INBOX ->
              List.of("418", "+49151", "2027.10", "2027-01-10", "2027-02", "Mu\u0308ller")
                  .forEach(key -> history.addInstructionsBuilder().setKey(key));
          default -> {}
        }
      }
      case CREATE_JOB -> reply.getCreateJobBuilder().setSame(true);
      case SEND_TO_JOB ->
          request
              .getSendToJob()
              .getInstructionsList()
              .forEach(_ -> reply.getSendToJobBuilder().addAcceptedBuilder());
      default -> {}
    }
    if (Calls.changes(request)) {
      changes.add(request);
    }
    return reply.build();
  }

  private Result importing(String first, String second, String options) throws IOException {
    Path file =
        Files.writeString(home.resolve("jobs.csv"), "job\n%s\n%s\n".formatted(first, second));
    return sites.run("job import " + file + " --count=2 --zone=z01 --kind=loan" + options);
  }

  private Result sending(String key, String options) throws IOException {
    Path file = Files.writeString(home.resolve("sends.csv"), "key,body\nfirst,1\n" + key + ",2\n");
    return sites.run("job send till --file=" + file + " --count=2" + options);
  }

  @ParameterizedTest
  @CsvSource({
    "loan,412877",
    "loan,0412877",
    "loan,0903",
    "007,7",
    "loan,49151",
    "loan,2027.1",
    "loan,1/10/2027",
    "loan,10.01.27",
    "loan,46397",
    "loan,44935",
    "loan,46447",
    "loan,2026-03-19",
    "2027-05-06 12:00,46513.5"
  })
  void anIdThatIsOnlyWrittenOtherwiseNeedsTheOperatorsWord(String first, String second)
      throws IOException {
    importing(first, second, "").exits(2).says("line 3: " + second + " may be ");
    assertThat(changes).isEmpty();

    importing(first, second, " --new-numbers").exits(0);
  }

  @Test
  void namesThatAreTakenOrHaveNoTwinGoThrough() throws IOException {
    importing("00412877", "903", "").exits(0);
    importing("00412878", "904", "").exits(0);
    importing("2027-01-10", "2027-10-01", "").exits(0);
    importing("+49151", "2027.10", "").exits(0);
    importing("-0", "000", "").exits(0);
    importing("46398", "46100", "").exits(0);
    for (String key :
        List.of(
            "0417",
            "418",
            "0419",
            "2027-01-10",
            "2027-10-01",
            "2027.11",
            "Mu\u0308ller",
            "Z\u00fcrich-0417")) {
      sending(key, "").exits(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "417",
        "00418",
        "49151",
        "2027.1",
        "1/10/2027",
        "10-Jan-27",
        "Feb-27",
        "46397",
        "46419",
        "2/1/2027"
      })
  void aKeyThatIsOnlyWrittenOtherwiseNeedsTheSendersWord(String key) throws IOException {
    sending(key, "").exits(2).says("line 3: " + key + " may be ");
    assertThat(changes).isEmpty();

    sending(key, " --new-numbers").exits(0);
  }

  @Test
  void soDoesOneOfAStepLongAgo() throws IOException {
    lastStep = 25_000;

    sending("417", "").exits(2).says("line 3: 417 may be 0417");
    assertThat(changes).isEmpty();
    sending("0417", "").exits(0);
    sending("419", "").exits(0);
  }

  @Test
  void andAnyNewNumberIfTheHistoryIsTooLongToRead() throws IOException {
    lastStep = 2_000_000;

    sending("419", "").exits(2).says("line 3: 419 may be", "--new-numbers");
    assertThat(changes).isEmpty();
    sending("418", "").exits(0);
    sending("419", " --new-numbers").exits(0);
  }

  @Test
  void aSilentZoneHoldsUpOnlyItsOwnJobsKeys() throws IOException {
    silent = "z02";
    Path file =
        Files.writeString(home.resolve("sends.csv"), "job,key,body\nfar-till,7,1\ntill,7,2\n");

    String send = "job send --file=" + file + " --count=2 --timeout=3s";
    sites.run(send + " --dry-run").exits(3);
    sites.run(send).exits(3).says("line 2: far-till: held up", "1 sent");
    assertThat(changes).extracting(it -> it.getSendToJob().getJob()).containsOnly("till");
  }

  @Test
  void aSilentShardHoldsUpOnlyTheIdsThatItMayHaveOtherwiseWritten() throws IOException {
    String shard = sites.directory.shards().siteOf("loan");
    silent = shard.equals("sink-1-of-2") ? "sink-2-of-2" : "sink-1-of-2";

    importing("417", "loan", " --timeout=3s").exits(3).says("line 2: 417: held up");
    assertThat(changes).extracting(it -> it.getCreateJob().getJob()).containsOnly("loan");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Zu\u0308rich-0417", "INV-\u200b0418", "\u200eINV-0419"})
  void aKeyThatIsNotWhatItLooksLikeIsRefused(String key) throws IOException {
    sending(key, "").exits(2).says("line 3: ", "invisible character");
    sites.run("job send till --body=2 --key=" + key).exits(2);

    assertThat(changes).isEmpty();
  }
}
