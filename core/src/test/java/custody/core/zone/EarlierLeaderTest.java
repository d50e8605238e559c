package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Advert;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Format;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import custody.lineage.StandbyNote;
import java.security.KeyPair;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader of 0.4.1 logs fields that it does not know as they came, and its replicas skip them. */
final class EarlierLeaderTest {
  private final KeyPair pair = Ed25519.generate();
  private final NoteSigner root = new NoteSigner("root", pair.getPrivate(), pair.getPublic());
  private final Site peer =
      Site.newBuilder().setName("z2").setRootKey(root.verifierKey()).setVersion(1).build();
  private final ZoneState state = new ZoneState("z1", new MemoryStore());

  @BeforeEach
  void learnThePeer() {
    apply(Command.newBuilder().setLearnSite(peer));
  }

  @Test
  void aPeersStandbyNoteStaysInItsAdvert() {
    String note = StandbyNote.issue("z2", 1, List.of("z1"), 0, root).note();
    var advert =
        Advert.newBuilder()
            .setVersion(1)
            .setSite(peer)
            .setRoster(Roster.issue("z2", 1, List.of(root.verifierKey()), root))
            .setStandbyNote(note);

    apply(Command.newBuilder().setLearnAdvert(advert));

    assertThat(state.trust().standbyNote("z2")).isNull();
    assertThat(state.peers().get("z2").getAdvert().getStandbyNote()).isEqualTo(note);
  }

  @Test
  void aDrainToStandbysStartsAsAPlainOne() {
    var plan = DrainPlan.newBuilder().setId("out").setToStandbys(true);

    apply(Command.newBuilder().setStartDrain(DrainInfo.newBuilder().setPlan(plan)));

    assertThat(state.routing().destinations(plan.build())).containsExactly("z2");
  }

  private void apply(Command.Builder command) {
    var entry = new Committed(Committed.entry(new Format(6), 1, List.of(command.build())));
    assertThat(state.apply(entry, Changes.IGNORED).getFirst().refusal()).isNull();
  }
}
