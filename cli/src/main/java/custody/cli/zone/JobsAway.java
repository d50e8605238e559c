package custody.cli.zone;

import static custody.client.CustodyClient.await;

import com.google.common.collect.Iterators;
import custody.api.DrainedJob;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.cli.Text;
import custody.cli.output.Table;
import custody.client.CustodyClient;
import custody.lineage.Succession;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the jobs that a drain moved, and that are neither back in its zone nor retired. */
record JobsAway(String zone, String drain) {
  private static final int JOBS_SHOWN = 20;

  /** By job, the other zone that has it, that it is going to, or that is sending it back. */
  SortedMap<String, String> find(CustodyClient client) {
    var away = new TreeMap<String, String>();
    var moved = client.zone(zone).movedJobs(drain).map(DrainedJob::getJob).iterator();
    Iterators.partition(moved, Limits.PAGE_ITEMS)
        .forEachRemaining(page -> {
          for (SinkJob job : await(client.sink().heads(page))) {
            Head head = job.getHead();
            String at = whereIs(head, client);
            if (head.getType() != RecordType.RETIRE && !at.equals(zone)) {
              away.put(job.getJob(), at);
            }
          }
        });
    return away;
  }

  /** The sink may have yet to hear of an Admit, so this zone is asked about a Seal to it. */
  private String whereIs(Head head, CustodyClient client) {
    boolean isComing = head.getType() == RecordType.SEAL && head.getPeer().equals(zone);
    if (isComing
        && await(client.zone(zone).jobWithoutSink(head.getJob())).getEpoch() <= head.getEpoch()) {
      return head.getZone();
    }
    return head.getType() == RecordType.SEAL ? head.getPeer() : Succession.holder(head);
  }

  void print(SortedMap<String, String> away) {
    if (away.isEmpty()) {
      return;
    }
    var table = new Table("STILL AWAY", "IN");
    away.entrySet().stream().limit(JOBS_SHOWN).forEach(it -> table.add(it.getKey(), it.getValue()));
    table.print();
    System.out.println(
        Text.printable(
            "To ask for %s still away, give the output of `custody drain jobs %s --zone %s --back --csv` to `custody move --file`."
                .formatted("the " + Text.count(away.size(), "job"), drain, zone)));
  }
}
