package custody.core.standby;

import custody.core.Lru;
import custody.core.Refused;
import custody.core.peers.SinkLink;
import custody.core.term.Term;
import custody.lineage.StandbyNote;
import java.util.Optional;

/** Says who a holder's standbys are, by the note that this zone has heard or that a shard shows. */
final class NewestNotes {
  private static final int NOTES_KEPT = 64;

  /** What a shard gives as a holder's standby note. */
  private record Shown(String holder, String note) {}

  private final Term term;
  private final Lru<Shown, Optional<StandbyNote>> shownNotes = new Lru<>(NOTES_KEPT);

  NewestNotes(Term term) {
    this.term = term;
  }

  /** T1: by the newest note that the holder signed, which a holder that is gone cannot bring. */
  boolean isStandby(String zone, String holder, SinkLink shard) {
    StandbyNote heard = term.state().trust().standbyNote(holder);
    StandbyNote shown =
        shownNotes
            .get(new Shown(holder, shard.standbyNoteOfAbsent(holder)), this::open)
            .orElse(null);
    StandbyNote newest =
        shown != null && (heard == null || shown.version() > heard.version()) ? shown : heard;
    return newest != null && newest.standbys().contains(zone);
  }

  private Optional<StandbyNote> open(Shown shown) {
    try {
      return Optional.of(term.state().trust().openStandbyNote(shown.holder(), shown.note()));
    } catch (Refused _) {
      return Optional.empty();
    }
  }
}
