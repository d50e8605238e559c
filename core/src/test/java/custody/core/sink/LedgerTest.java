package custody.core.sink;

import static custody.core.sink.PayingSink.hash;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import com.google.protobuf.UInt64Value;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.sink.ledger.Gaps;
import custody.core.sink.reads.HeadPage;
import custody.core.sink.time.Offset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LedgerTest {
  private static final List<String> JOBS = List.of("a", "b", "c");

  private final List<Payment> paid = new ArrayList<>();
  private MemoryStore store = new MemoryStore();

  /** Each job has so many records and payments from 0.2.0, and then goes on across restarts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 65, 130})
  void everyHashAndPaymentIsFoundWhicheverReleaseWroteIt(int old) {
    for (int step = 1; step <= old; step++) {
      for (String job : JOBS) {
        writeAsRelease020(job, step);
      }
    }
    Ledger ledger = restart();
    for (int step = old + 1; step <= old + 150; step++) {
      for (String job : JOBS) {
        write(ledger, job, step);
      }
      if (step % 7 == 0) {
        ledger = restart();
        checkAll(ledger, step);
      }
    }
  }

  @Test
  void aJobThatAwaitsItsVerdictIsListedAndSurvivesARestart() {
    Ledger ledger = restart();
    var sealed =
        SinkJob.newBuilder()
            .setJob("a")
            .setHead(Head.newBuilder().setJob("a").setType(RecordType.SEAL));
    ledger.putJob(sealed.build());
    var listed = ListHeadsRequest.getDefaultInstance();
    assertThat(
            new HeadPage(listed, new Gaps(), List.of(), Offset.exact(0), 0)
                .read(ledger.store())
                .getListHeads()
                .getJobsList())
        .containsExactly(sealed.build());
    ledger.putJob(sealed.setLastStep(1).build());
    assertThat(restart().job("a")).isEqualTo(sealed.build());
  }

  @Test
  void onePageCountsMoreOfAZonesJobsThanItCouldList() {
    Ledger ledger = restart();
    int each = Limits.PAGE_HEADS + 1;
    for (int i = 0; i < 2 * each; i++) {
      var head = Head.newBuilder().setJob("j" + i).setType(RecordType.CREATE).setZone("z" + i % 2);
      ledger.putJob(SinkJob.newBuilder().setJob(head.getJob()).setHead(head).build());
    }
    var count = ListHeadsRequest.newBuilder().setWaitingFor("z1").setCountOnly(true).build();

    HeadsReply page =
        new HeadPage(count, new Gaps(), List.of(), Offset.exact(0), 0)
            .read(ledger.store())
            .getListHeads();

    assertThat(page.getCount()).isEqualTo(each);
    assertThat(page.getJobsList()).isEmpty();
    assertThat(page.getNext()).isEmpty();
  }

  private void checkAll(Ledger ledger, int steps) {
    var all = new ArrayList<Payment>();
    ledger.payments().visit(0, all::add);
    assertThat(all).isEqualTo(paid);
    for (String id : JOBS) {
      SinkJob job = requireNonNull(ledger.job(id));
      var own = new ArrayList<Payment>();
      ledger.payments().visit(job, 0, own::add);
      assertThat(own).isEqualTo(paid.stream().filter(it -> it.getJob().equals(id)).toList());
      for (int position = 0; position < steps; position++) {
        assertThat(ledger.recordHash(job, position)).isEqualTo(hash(id + position));
      }
    }
  }

  private Ledger restart() {
    var stored = store.rows();
    store = new MemoryStore();
    store.rows().putAll(stored);
    return new Ledger(store);
  }

  private void write(Ledger ledger, String job, int step) {
    SinkJob known = ledger.job(job);
    long number =
        ledger.addRecordHash(
            job, step - 1, hash(job + (step - 1)), known == null ? 0 : known.getHeadNumber());
    ledger.addPayment(nextPayment(job, step));
    ledger.putJob(row(job, step).setHeadNumber(number).build());
    ledger.putTotals(SinkInfo.newBuilder().setPayments(paid.size()).build());
  }

  private void writeAsRelease020(String job, int step) {
    Payment payment = nextPayment(job, step);
    store.put(Key.of('h', job, step - 1), BytesValue.of(hash(job + (step - 1))));
    store.put(Key.of('p', paid.size()), payment);
    if (step % 64 == 0) {
      store.put(Key.of('i', job, step), UInt64Value.of(paid.size()));
    }
    store.put(Key.of('j', job), row(job, step).build());
    store.put(Key.of('z'), SinkInfo.newBuilder().setPayments(paid.size()).build());
  }

  private Payment nextPayment(String job, int step) {
    long sequence = paid.size() + 1L;
    var payment = Payment.newBuilder().setJob(job).setStep(step).setSequence(sequence);
    paid.add(payment.setPreviousSequence(step == 1 ? 0 : sequence - JOBS.size()).build());
    return paid.getLast();
  }

  private SinkJob.Builder row(String job, int step) {
    var head = Head.newBuilder().setPosition(step - 1).setTypeValue(1 + step % 3);
    return SinkJob.newBuilder()
        .setJob(job)
        .setHead(head)
        .setLastStep(step)
        .setLastSequence(paid.size());
  }
}
