package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Federation;
import custody.api.GetRecordsRequest;
import custody.api.RecordsReply;
import custody.api.Request;
import custody.api.Site;
import custody.cli.Connection;
import custody.client.CustodyClient;
import custody.lineage.CertifiedRecord;
import custody.lineage.Chain;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/**
 * What checking a job's whole chain would add to its admission. The arguments are the home of a
 * running cluster, and jobs in it. It is the kindest case: the chain comes in bundles, which share
 * proofs and signatures, the rosters are already trusted, and the code is warm.
 */
final class WholeChainBenchmark {
  private static final int ROUNDS = 201;

  private WholeChainBenchmark() {}

  public static void main(String[] args) throws IOException {
    var connection = new Connection();
    new CommandLine(connection).parseArgs("--home=" + args[0]);
    try (CustodyClient client = connection.open()) {
      Federation federation = client.directory().federation();
      for (String job : List.of(args).subList(1, args.length)) {
        var evidence = RecordsReply.newBuilder();
        for (Site zone : federation.getZonesList()) {
          fetch(client, zone.getName(), job, evidence);
        }
        time(job, evidence.build(), new Rosters(federation));
      }
    }
  }

  private static void fetch(
      CustodyClient client, String zone, String job, RecordsReply.Builder evidence) {
    var request = GetRecordsRequest.newBuilder().addJobs(job);
    do {
      RecordsReply page =
          await(client.call(zone, Request.newBuilder().setGetRecords(request).build()))
              .getGetRecords();
      evidence.mergeFrom(page);
      request.setAfter(page.getNext());
    } while (!request.getAfter().isEmpty());
  }

  private static void time(String job, RecordsReply evidence, Rosters trusted) throws IOException {
    List<Roster> rosters = evidence.getRostersList().stream().map(trusted::open).toList();
    ByteString wire = evidence.toBuilder().clearRosters().build().toByteString();
    var thread = ManagementFactory.getThreadMXBean();
    var tookNanos = new ArrayList<Long>();
    int records = 0;
    for (int round = 0; round < ROUNDS; round++) {
      long startNanos = thread.getCurrentThreadCpuTime();
      records = check(job, RecordsReply.parseFrom(wire), rosters).records().size();
      tookNanos.add(thread.getCurrentThreadCpuTime() - startNanos);
    }
    tookNanos.sort(null);
    System.out.printf(
        "%s: %,d records in %,d bundles of %,d bytes in all; a median of %.2f ms of CPU%n",
        job, records, evidence.getBundlesCount(), wire.size(), tookNanos.get(ROUNDS / 2) / 1e6);
  }

  private static Chain check(String job, RecordsReply evidence, List<Roster> rosters) {
    var records = new ArrayList<HashedRecord>();
    for (Bundle bundle : evidence.getBundlesList()) {
      Certificate certificate = bundle.getCertificate();
      Roster roster = Rosters.find(rosters, certificate.getZone(), certificate.getRosterVersion());
      CertifiedRecord.allOf(OpenBundle.open(bundle), roster)
          .forEach(it -> records.add(it.hashed()));
    }
    records.sort(comparingLong(link -> link.record().getPosition()));
    var chain = new Chain(job);
    records.forEach(chain::append);
    return chain;
  }
}
