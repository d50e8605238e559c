package custody.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Head;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.rows.JobRow;
import custody.core.rows.TransferRow;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneState;
import custody.lineage.Hashes;
import org.junit.jupiter.api.Test;

class Format2TransfersTest {
  @Test
  void transfersSurviveACrashBeforeOrAfterTheFirstBatch() {
    var old = new MemoryStore();
    TransferRow away = put(old, "away", 'a', JobRow.Standing.SEALED);
    TransferRow overtaken = put(old, "retired", 'j', JobRow.Standing.RETIRED);
    var before = new MemoryStore();
    before.rows().putAll(old.rows());
    var _ = new ZoneState("z1", old);
    var after = new MemoryStore();
    after.rows().putAll(old.rows());

    assertThat(after.rows().keySet()).noneMatch(key -> key.byteAt(0) == Format2Transfers.TABLE);
    for (MemoryStore crashed : new MemoryStore[] {before, after}) {
      var zone = new ZoneState("z1", crashed);
      assertThat(zone.transfers().all().map(Format2TransfersTest::row))
          .containsExactlyInAnyOrder(away, overtaken);
      assertThat(zone.transfers().countTo("z2")).isEqualTo(2);
    }
    assertThat(before.rows()).isEqualTo(after.rows());
  }

  private static TransferRow row(Transfer transfer) {
    return TransferRow.newBuilder().setSeal(transfer.seal()).setLeaf(transfer.leaf()).build();
  }

  private static TransferRow put(
      MemoryStore store, String job, char table, JobRow.Standing standing) {
    Head seal = Head.newBuilder().setJob(job).setEpoch(1).setPeer("z2").build();
    seal = seal.toBuilder().setHash(Hashes.sha256(seal.toByteString())).build();
    TransferRow transfer = TransferRow.newBuilder().setSeal(seal).setLeaf(job.length()).build();
    store.put(Key.of(table, job), JobRow.newBuilder().setStanding(standing).setHead(seal).build());
    store.put(Key.of(Format2Transfers.TABLE, job, 1), transfer);
    return transfer;
  }
}
