package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DismissTest {
  @TempDir Path home;

  /** The job ends between the two commands, so the sink would take both. */
  @Test
  void anAnswerThatWasListedInAnInboxIsNotDismissedUnseen() throws IOException {
    var dismissed = new CopyOnWriteArrayList<String>();
    try (var sites = new ScriptedFederation(home)) {
      sites.script =
          (site, request) -> {
            var reply = sites.calmAnswer(site, request).toBuilder();
            if (request.hasListAnswers() && site.equals(sites.directory.shards().siteOf("rent"))) {
              var list = reply.getListAnswersBuilder();
              list.addAnswersBuilder().setJob("rent").getAnswerBuilder().setId("waiting");
              var kept = list.addAnswersBuilder().setJob("rent").setKeptBecause("a full inbox");
              kept.getAnswerBuilder().setId("kept");
            }
            for (var item : request.getDismissAnswers().getAnswersList()) {
              dismissed.add(item.getId());
              reply.getDismissAnswersBuilder().addRefusals("");
            }
            return reply.build();
          };
      String list = sites.run("delivery answers --json").exits(0).out();
      Path file = Files.writeString(home.resolve("kept.jsonl"), list);

      sites
          .run("delivery dismiss --reason=refunded --file=" + file)
          .exits(1)
          .says("rent waiting: refused");
    }
    assertThat(dismissed).containsExactly("kept");
  }
}
