package custody.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Head;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.rows.JobRow;
import custody.core.rows.Transfer;
import custody.core.zone.ZoneState;
import org.junit.jupiter.api.Test;

class Format2TransfersTest {
  @Test
  void transfersSurviveACrashBeforeOrAfterTheFirstBatch() {
    var old = new MemoryStore();
    Transfer away = put(old, "away", 'a', JobRow.Standing.SEALED);
    Transfer overtaken = put(old, "retired", 'j', JobRow.Standing.RETIRED);
    var before = new MemoryStore();
    before.rows().putAll(old.rows());
    var _ = new ZoneState("z1", old);
    var after = new MemoryStore();
    after.rows().putAll(old.rows());

    assertThat(after.rows().keySet()).noneMatch(key -> key.byteAt(0) == Format2Transfers.TABLE);
    for (MemoryStore crashed : new MemoryStore[] {before, after}) {
      var zone = new ZoneState("z1", crashed);
      assertThat(zone.transfers().all()).containsExactlyInAnyOrder(away, overtaken);
      assertThat(zone.transfers().countTo("z2")).isEqualTo(2);
    }
    assertThat(before.rows()).isEqualTo(after.rows());
  }

  private static Transfer put(MemoryStore store, String job, char table, JobRow.Standing standing) {
    Head seal = Head.newBuilder().setJob(job).setEpoch(1).setPeer("z2").build();
    Transfer transfer = Transfer.newBuilder().setSeal(seal).setLeaf(job.length()).build();
    store.put(Key.of(table, job), JobRow.newBuilder().setStanding(standing).setHead(seal).build());
    store.put(Key.of(Format2Transfers.TABLE, job, 1), transfer);
    return transfer;
  }
}
