package custody.core.sink.reads;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.ListHeadsRequest;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.core.MemoryStore;
import custody.core.sink.Ledger;
import custody.core.sink.time.Offset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Searches for the few jobs of the zone "lost", among many of others. */
final class HeadPageTest {
  private final Ledger ledger = new Ledger(new MemoryStore());
  private int pages;

  @Test
  void aRepeatedSearchSkipsOtherZonesJobsEvenAsTheyAreTakenOver() {
    IntStream.range(0, 120_000).forEach(job -> put(job, RecordType.CREATE, "z1", ""));
    put(7, RecordType.CREATE, "lost", "");
    put(70_000, RecordType.SEAL, "z1", "lost");
    assertThat(search(0)).containsExactly(id(7), id(70_000));
    assertThat(pages).isEqualTo(3);

    put(7, RecordType.TAKEOVER, "z1", "lost");

    assertThat(search(0)).containsExactly(id(70_000));
    assertThat(pages).isEqualTo(1);
  }

  @Test
  void everySearchFindsExactlyTheZonesJobsAsTheyComeAndGo() {
    int jobs = 8000;
    IntStream.range(0, jobs).forEach(job -> put(2 * job, RecordType.CREATE, "z1", ""));
    var random = new Random(1);
    var expected = new TreeSet<Integer>();
    for (int change = 0; change < 120; change++) {
      int job = random.nextInt(2 * jobs);
      if (expected.size() > random.nextInt(6)) {
        put(expected.removeFirst(), RecordType.TAKEOVER, "z1", "lost");
      } else {
        switch (random.nextInt(4)) {
          case 0 -> put(job, RecordType.ADMIT, "lost", "z1");
          case 1 -> put(job, RecordType.SEAL, "lost", "z1");
          case 2 -> put(job, RecordType.SEAL, "z1", "lost");
          default -> put(job, RecordType.ABORT, "z1", "lost");
        }
        expected.add(job);
      }
      for (int limit : List.of(1, 0)) {
        assertThat(search(limit)).isEqualTo(expected.stream().map(HeadPageTest::id).toList());
      }
    }
  }

  private List<String> search(int limit) {
    var list = ListHeadsRequest.newBuilder().setWaitingFor("lost").setLimit(limit);
    var found = new ArrayList<String>();
    pages = 0;
    do {
      var page = new HeadPage(list.build(), ledger.gapsOf("lost"), List.of(), Offset.exact(0), 0);
      HeadsReply reply = page.read(ledger.store()).getListHeads();
      reply.getJobsList().forEach(job -> found.add(job.getJob()));
      list.setAfter(reply.getNext());
      pages++;
    } while (!list.getAfter().isEmpty());
    return found;
  }

  private void put(int job, RecordType type, String zone, String peer) {
    var head = Head.newBuilder().setJob(id(job)).setType(type).setZone(zone).setPeer(peer);
    ledger.putJob(SinkJob.newBuilder().setJob(id(job)).setHead(head).build());
  }

  private static String id(int job) {
    return "j" + (1_000_000 + job);
  }
}
