package custody.core.leader;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.GetRecordsRequest;
import custody.api.Limits;
import custody.api.ListRecordsRequest;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.RosterLeaf;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.rows.Place;
import custody.core.rows.Transfer;
import custody.core.zone.Archive;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Gives auditors and peers the zone's records and checkpoints, with proofs. */
final class Evidence {
  private static final int MAX_WAITING = 10_000;

  private final Term term;
  private final Archive archive;

  Evidence(Term term) {
    this.term = term;
    this.archive = term.state().archive();
  }

  void records(GetRecordsRequest request, Answer answer) {
    Inputs.atMost("the request", request.getJobsCount(), Limits.PAGE_ITEMS, "jobs");
    request.getJobsList().forEach(job -> Inputs.name("a job's id", job));
    term.barriers()
        .after(
            answer,
            () -> {
              var places = new ArrayList<Place>();
              ByteString next = collect(request, places);
              places.removeIf(place -> place.getCopy() != 0 && !request.getWithCopies());
              certified(
                  answer,
                  certificate ->
                      Reply.newBuilder().setGetRecords(reply(certificate, places).setNext(next)));
            });
  }

  /** Gathers one page, and returns where the next begins. */
  private ByteString collect(GetRecordsRequest request, List<Place> places) {
    List<String> jobs = request.getJobsList().stream().distinct().toList();
    ByteString after = request.getAfter();
    int first = 0;
    while (!after.isEmpty()
        && first < jobs.size()
        && !after.startsWith(Archive.episodesOf(jobs.get(first)))) {
      first++;
    }
    if (!after.isEmpty() && first == jobs.size()) {
      throw Refused.invalid("`after` is not from a page of these jobs; start again without it");
    }
    for (String job : jobs.subList(first, jobs.size())) {
      if (places.size() >= Limits.PAGE_ITEMS) {
        return Archive.episodesOf(job);
      }
      for (Transfer transfer : term.state().transfers().of(job)) {
        places.add(Place.newBuilder().setIndex(transfer.getLeaf()).build());
      }
      ByteString more =
          archive.episodes(
              job,
              after,
              Limits.PAGE_ITEMS / 2,
              episode -> places.addAll(episode.getRecordsList()));
      if (more != null) {
        return more;
      }
    }
    return ByteString.EMPTY;
  }

  void list(ListRecordsRequest request, Answer answer) {
    read(
        answer,
        certificate -> {
          long from =
              Long.compareUnsigned(request.getFromIndex(), certificate.getSize()) < 0
                  ? request.getFromIndex()
                  : certificate.getSize();
          long to = Math.min(certificate.getSize(), from + Inputs.pageSize(request.getLimit()));
          var places = new ArrayList<Place>();
          var rosters = new ArrayList<RosterLeaf>();
          for (long leaf = from; leaf < to; leaf++) {
            if (archive.leaf(leaf) == null) {
              rosters.add(archive.proveRoster(certificate, leaf));
            } else {
              places.add(Place.newBuilder().setIndex(leaf).build());
            }
          }
          RecordsReply.Builder page = reply(certificate, places).addAllRosterLeaves(rosters);
          if (places.isEmpty()) {
            page.addRosters(term.state().roster().note());
          }
          return Reply.newBuilder().setListRecords(page.setNextIndex(to));
        });
  }

  void consistency(GetConsistencyRequest request, Answer answer) {
    long oldSize = request.getOldSize();
    read(
        answer,
        certificate -> {
          var reply =
              ConsistencyReply.newBuilder()
                  .setOldSize(oldSize)
                  .setCertificate(certificate)
                  .setRoster(term.state().roster().note());
          if (oldSize > 0 && oldSize < certificate.getSize()) {
            reply.addAllProof(archive.tree().proveConsistency(oldSize, certificate.getSize()));
          }
          return Reply.newBuilder().setGetConsistency(reply);
        });
  }

  private RecordsReply.Builder reply(Certificate certificate, List<Place> places) {
    List<Bundle> bundles = archive.prove(certificate, places);
    List<String> rosters =
        bundles.stream()
            .flatMap(bundle -> Stream.ofNullable(term.state().rosterOf(bundle.getCertificate())))
            .distinct()
            .toList();
    return RecordsReply.newBuilder()
        .addAllBundles(bundles)
        .addAllRosters(rosters)
        .setSize(certificate.getSize());
  }

  /** Answers under a certificate that covers everything committed before this call. */
  private void read(Answer answer, Function<Certificate, Reply.Builder> reply) {
    term.barriers().after(answer, () -> certified(answer, reply));
  }

  private void certified(Answer answer, Function<Certificate, Reply.Builder> reply) {
    if (term.certifier().waiting() > MAX_WAITING) {
      throw Refused.overloaded("reads are waiting for signatures");
    }
    term.certifier().whenCertified(certificate -> answer.send(reply.apply(certificate)));
  }
}
