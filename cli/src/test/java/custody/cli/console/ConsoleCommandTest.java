package custody.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.JobHistoryRequest.Part;
import custody.api.JobInfo;
import custody.api.Reply;
import custody.cli.ScriptedFederation;
import custody.cli.e2e.Cluster;
import custody.client.CustodyClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleCommandTest {
  @AutoClose ScriptedFederation sites;
  @AutoClose CustodyClient client;

  /** The job has failed. Its first step took 1,000 instructions, and its second paid. */
  @BeforeEach
  void start(@TempDir Path home) throws IOException {
    sites = new ScriptedFederation(home);
    sites.script =
        (site, request) -> {
          Reply.Builder reply = sites.calmAnswer(site, request).toBuilder();
          if (request.hasGetJob()) {
            reply.getGetJobBuilder().setStatus(JobInfo.Status.FAILED).setProblem("step 3 threw");
          } else if (request.hasJobHistory()) {
            var history = reply.getJobHistoryBuilder().setFound(true);
            if (request.getJobHistory().getPart() == Part.STEPS) {
              var first = history.addStepsBuilder().setStep(1);
              for (int number = 1; number <= 1000; number++) {
                first.addInstructionsBuilder().setNumber(number);
              }
              history.addStepsBuilder().setStep(2).addIds("T-2-1").addEffectsBuilder();
            }
          }
          return reply.build();
        };
    client = sites.client(Duration.ofMinutes(1));
  }

  @Test
  void aLongHistoryKeepsItsNewestRows() {
    assertThat(ConsoleCommand.history(client, "till"))
        .last()
        .matches(it -> it.id().equals("T-2-1"));
  }

  @Test
  void aFailedJobIsCalledFailed() {
    Cluster.eventually(() ->
        assertThat(ConsoleCommand.trouble(client, "z01", "till"))
            .contains("failed", "step 3 threw"));
  }
}
