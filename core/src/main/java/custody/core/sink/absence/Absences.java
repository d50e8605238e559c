package custody.core.sink.absence;

import com.google.protobuf.StringValue;
import custody.api.Absence;
import custody.core.Key;
import custody.core.Store;
import custody.core.sink.ledger.Tables;
import custody.lineage.StandbyNote;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** T5: each zone's latest absence. One that has ended is kept, so that the zone can learn of it. */
public final class Absences {
  private static final char TABLE = Tables.ABSENCES;
  private static final char NOTES = Tables.ABSENCE_NOTES;

  private final Store store;
  private final Map<String, Absence> latest = new TreeMap<>();

  public Absences(Store store) {
    this.store = store;
    store.forEach(Key.of(TABLE), Absence.parser(), (_, row) -> latest.put(row.getZone(), row));
  }

  public Collection<Absence> latest() {
    return latest.values();
  }

  /** Null unless the zone is absent now. */
  public @Nullable Absence of(String zone) {
    Absence absence = latest.get(zone);
    return absence == null || absence.getEnded() ? null : absence;
  }

  boolean isAbsent(String zone) {
    return of(zone) != null;
  }

  /** Rises whenever an absence begins or ends. */
  public int changes() {
    return Math.toIntExact(2 * count() - latest.keySet().stream().filter(this::isAbsent).count());
  }

  /**
   * The high bits of an absence's number count the shard's recoveries, since zones may have heard
   * of absences that a recovery lost. Returns whether one began.
   *
   * @param needsStandbys false for a lost zone, whose senders must be able to take their jobs back
   */
  public boolean begin(
      Absence asked, @Nullable StandbyNote note, boolean needsStandbys, int recoveries) {
    List<String> standbys = note == null ? List.of() : note.standbys();
    if (isAbsent(asked.getZone()) || (needsStandbys && standbys.isEmpty())) {
      return false;
    }
    long number = ((long) recoveries << Integer.SIZE) + count() + 1;
    if (note != null && !standbys.isEmpty()) {
      store.put(Key.of(NOTES, number), StringValue.of(note.note()));
    }
    put(
        Absence.newBuilder()
            .setZone(asked.getZone())
            .setNumber(number)
            .addAllStandbys(standbys)
            .setRequestedBy(asked.getRequestedBy())
            .setReason(asked.getReason()));
    return true;
  }

  /** T11: the standby note under which each absence began, by its number. */
  public Map<Long, String> standbyNotes() {
    var notes = new TreeMap<Long, String>();
    store.forEach(
        Key.of(NOTES),
        StringValue.parser(),
        (key, note) ->
            notes.put(key.substring(1).asReadOnlyByteBuffer().getLong(), note.getValue()));
    return notes;
  }

  public void end(String zone) {
    Absence absence = of(zone);
    if (absence != null) {
      put(absence.toBuilder().setEnded(true));
    }
  }

  private long count() {
    return latest().stream().mapToInt(it -> (int) it.getNumber()).max().orElse(0);
  }

  private void put(Absence.Builder absence) {
    latest.put(absence.getZone(), absence.build());
    store.put(Key.of(TABLE, absence.getZone()), absence.build());
  }
}
