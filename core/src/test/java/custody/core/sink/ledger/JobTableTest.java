package custody.core.sink.ledger;

import static custody.core.sink.PayingSink.hash;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Head;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.sink.Ledger;
import custody.core.sink.PayingSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobTableTest {
  private final Random random = new Random(1);
  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @ValueSource(longs = {1, 4 << 10, 1 << 20})
  void everyRowIsAsItWasPutWhateverIsForgottenOrHeldBack(long cacheBytes) {
    var ledger = new Ledger(store, cacheBytes);
    Map<String, SinkJob> model = new TreeMap<>();
    for (int i = 0; i < 20_000; i++) {
      String id = anyId();
      assertThat(ledger.job(id)).isEqualTo(model.get(id));
      SinkJob row = anyRow(anyId());
      ledger.putJob(row);
      model.put(row.getJob(), row);
      if (i % 1000 == 0) {
        store.writeHeldBack();
      }
    }
    store.writeHeldBack();
    var stored = new ArrayList<SinkJob>();
    JobTable.visitAfter(store, "", stored::add);
    assertThat(stored).containsExactlyElementsOf(model.values());
  }

  @Test
  void rowsThatFitStayInMemoryAndTheRestAreForgotten() {
    assertThat(keptOfAThousand(1 << 20)).isEqualTo(1000);
    assertThat(keptOfAThousand(138L * new LedgerJob(new byte[4]).footprint())).isBetween(45L, 125L);
  }

  private long keptOfAThousand(long cacheBytes) {
    var ledger = new Ledger(store, cacheBytes);
    List<String> ids = IntStream.range(0, 1000).mapToObj(i -> "j" + i).toList();
    ids.forEach(id -> ledger.putJob(SinkJob.newBuilder().setJob(id).build()));
    store.rows().clear();
    return ids.reversed().stream().filter(id -> ledger.job(id) != null).count();
  }

  @Test
  void paymentsShowInListingsAndAfterARestartWhetherOrNotItHasWarmedUp() {
    var sink = new PayingSink();
    List<String> ids = IntStream.range(1000, 3500).mapToObj(i -> "j" + i).toList();
    ids.forEach(sink::open);
    for (int step = 1; step <= 2; step++) {
      for (int i = 0; i < ids.size(); i += 2 * step) {
        sink.write(step(ids.get(i), step, 0).setFinishes(step == 2));
      }
    }
    List<SinkJob> expected = ids.stream().map(sink.ledger::job).toList();
    assertThat(expected.stream().mapToLong(SinkJob::getLastStep).sum()).isEqualTo(1250 + 625);

    var listed = new ArrayList<SinkJob>();
    JobTable.visitAfter(sink.rows, "", listed::add);
    assertThat(listed).isEqualTo(expected);
    assertThat(ids.stream().map(new Ledger(sink.rows)::job)).isEqualTo(expected);
    var warm = new Ledger(sink.rows, 1 << 20);
    IntStream.range(0, 3).forEach(_ -> warm.warmUp());
    sink.rows.rows().clear();
    assertThat(ids.stream().map(warm::job)).isEqualTo(expected);
  }

  /** Rows that are held back cannot be forgotten, so every later search would pass them all. */
  @Test
  void onlyAFewOfManyIdsThatCollideAreHeldBack() {
    var ledger = new Ledger(store, 64 << 20);
    List<String> ids = IntStream.range(1024, 2048).mapToObj(JobTableTest::colliding).toList();
    ids.forEach(id -> ledger.putJob(SinkJob.newBuilder().setJob(id).build()));

    assertThat(
            ids.stream().filter(id -> store.get(Key.of('j', id), SinkJob.parser()) == null).count())
        .isBetween(1L, 16L);
  }

  private String anyId() {
    return colliding(random.nextInt(256));
  }

  /** Those of one length all have the same hash code. */
  private static String colliding(int number) {
    return "é" + Integer.toBinaryString(number).replace("0", "Aa").replace("1", "BB");
  }

  private SinkJob anyRow(String id) {
    var row = SinkJob.newBuilder().setJob(id).setReservedBy(any("z"));
    if (random.nextInt(4) == 0) {
      return row.setReserveSerial(random.nextLong()).setReleased(random.nextBoolean()).build();
    }
    return row.setHead(
            Head.newBuilder()
                .setJob(id)
                .setType(RecordType.forNumber(1 + random.nextInt(7)))
                .setPosition(random.nextLong())
                .setEpoch(random.nextLong())
                .setZone(any("z"))
                .setPeer(any("z"))
                .setHash(hash(any("record")))
                .setKind(any("kind"))
                .setLabels(any("a=b").repeat(random.nextInt(50))))
        .setHeadNumber(random.nextLong())
        .setLastStep(random.nextLong())
        .setLastSequence(random.nextLong())
        .setFinished(random.nextBoolean())
        .setDueMs(random.nextLong())
        .build();
  }

  private String any(String prefix) {
    return prefix + random.nextInt(3);
  }
}
