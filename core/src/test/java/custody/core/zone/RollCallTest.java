package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Member;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.Presence;
import custody.core.rows.TrustRow;
import custody.core.rows.ZoneRow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private final Presence other = new RollCall(replica("a", "x")).begin(2);
  private final ZoneState state = replica("a", "b");
  private final RollCall own = new RollCall(state);

  @Test
  void aReplicaStopsOnceAMajorityHasAnotherRoot() {
    own.hear(1, own.begin(2));
    own.hear(2, other);

    assertThatThrownBy(() -> own.hear(3, other))
        .hasMessageContaining("first 2 records of z1 differ from those of replicas 2, 3");
  }

  @Test
  void neitherOneReplicaNorAStrangerNorOneThatLagsStopsIt() {
    assertThatCode(
            () -> {
              own.hear(2, other);
              own.hear(2, other);
              own.hear(4, other);
              own.hear(3, new RollCall(replica("a")).begin(2));
              own.hear(3, new RollCall(replica("a", "x", "y")).begin(3));
            })
        .doesNotThrowAnyException();
  }

  @Test
  void aReplicaStopsAtANewerFormatInItsLogOrItsRows() {
    apply(state, Command.newBuilder().setUseFormat(Committed.FORMAT));
    assertThat(state.format().number()).isEqualTo(Committed.FORMAT);
    assertThatThrownBy(() -> apply(state, Command.newBuilder().setUseFormat(Committed.FORMAT + 1)))
        .hasMessageContaining("run a newer release");

    var copied = new MemoryStore();
    copied.put(Keys.ZONE, ZoneRow.newBuilder().setFormat(Committed.FORMAT + 1).build());
    assertThatThrownBy(() -> new ZoneState("z1", copied))
        .hasMessageContaining("run a newer release");
  }

  private static ZoneState replica(String... jobs) {
    var site = Site.newBuilder().setName("z1");
    IntStream.rangeClosed(1, 3).forEach(n -> site.addReplicas(Member.newBuilder().setNumber(n)));
    var store = new MemoryStore();
    store.put(Key.of(Keys.TRUST, "z1"), TrustRow.newBuilder().setSite(site).build());
    var zone = new ZoneState("z1", store);
    for (String job : jobs) {
      apply(zone, Command.newBuilder().setCreate(CreateJob.newBuilder().setJob(job).setKind("k")));
    }
    return zone;
  }

  private static void apply(ZoneState zone, Command.Builder command) {
    zone.apply(new Committed(Committed.entry(1, List.of(command.build()))), Changes.IGNORED);
  }
}
