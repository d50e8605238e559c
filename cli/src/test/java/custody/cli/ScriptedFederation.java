package custody.cli;

import custody.api.Calls;
import custody.api.DrainInfo;
import custody.api.GetReplicaRequest;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.RecordType;
import custody.api.ReplicaGrpc;
import custody.api.ReplicaInfo;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Shards;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.cli.e2e.Result;
import custody.client.CustodyClient;
import custody.core.Format;
import custody.keys.Rotation;
import custody.keys.SigningKeys;
import custody.keys.SiteKeys;
import custody.loopback.Loopback;
import custody.transport.Changes;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Listener;
import custody.transport.Route;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Two zones and two shards over real TLS, whose answers a test gives. */
public final class ScriptedFederation implements AutoCloseable {
  static final List<String> SITES = List.of("z01", "z02", "sink-1-of-2", "sink-2-of-2");

  /** As an answer, it ends the stream instead, so that the client dials and asks again. */
  static final Reply LOST = Reply.newBuilder().setId(-1).build();

  public interface Script {
    /** Null leaves the request unanswered. */
    @Nullable Reply answer(String site, Request request);
  }

  final Path home;
  final Directory directory;
  final List<Site> founded = new ArrayList<>();

  /** Whether replicas have all that a change of keys or formats asks of them. */
  volatile boolean areReplicasReady;

  public volatile Script script = this::calmAnswer;

  private final List<Listener> listeners = new ArrayList<>();

  public ScriptedFederation(Path home) throws IOException {
    this(home, _ -> {});
  }

  /** The sites are founded, and then changed in their directories, before they start. */
  ScriptedFederation(Path home, Consumer<Path> change) throws IOException {
    this.home = home;
    var sites = new ArrayList<Site>();
    for (String name : SITES) {
      founded.add(SiteKeys.create(home.resolve(name), name, List.of(Loopback.freeAddress())));
    }
    change.accept(home);
    SITES.forEach(
        it -> sites.add(FederationFile.readSite(home.resolve(it).resolve(SiteKeys.SITE))));
    FederationFile.write(home.resolve("federation.json"), FederationFile.of(sites));
    directory = new Directory(FederationFile.of(sites));
    for (Site site : sites) {
      listeners.add(
          Listener.start(
              site.getReplicas(0).getAddress(),
              Credentials.load(home.resolve(site.getName()).resolve("replica-1")),
              directory,
              List.of(new Service(site.getName()).bindService(), new Replica(site).bindService())));
    }
  }

  /** z01 runs every job that is asked for. Any other reply is as empty as it can be. */
  public Reply calmAnswer(String site, Request request) {
    var reply = Reply.newBuilder();
    var field =
        Calls.replyField(
            Request.getDescriptor().findFieldByNumber(request.getCallCase().getNumber()));
    reply.setField(field, reply.newBuilderForField(field).build());
    switch (request.getCallCase()) {
      case GET_HEADS -> {
        reply.getGetHeadsBuilder().setGuarded(true);
        for (String job : request.getGetHeads().getJobsList()) {
          var head = reply.getGetHeadsBuilder().addJobsBuilder().setJob(job).getHeadBuilder();
          head.setJob(job).setType(RecordType.CREATE).setZone("z01").setEpoch(1).setKind("loan");
        }
      }
      case LIST_HEADS -> reply.getListHeadsBuilder().setGuarded(true);
      case LIST_PAYMENTS -> reply.getListPaymentsBuilder().setLastSequence(0);
      case GET_JOB -> {
        var job =
            reply
                .getGetJobBuilder()
                .setJob(request.getGetJob().getJob())
                .setZone(site)
                .setKind("loan");
        job.setStatus(site.equals("z01") ? JobInfo.Status.RUNNING : JobInfo.Status.DEPARTED);
        job.setEpoch(site.equals("z01") ? 1 : 0);
      }
      case GET_SINK -> reply.getGetSinkBuilder().setFederation(directory.federation());
      case GET_ZONE ->
          reply
              .getGetZoneBuilder()
              .setSite(Sites.site(directory, site))
              .setRoster(Rotation.roster(home.resolve(site)).note());
      default -> {}
    }
    return reply.build();
  }

  /** The same, but the zones have workers, peers and drains, and they do what they are asked. */
  Reply fullAnswer(String site, Request request) {
    Reply.Builder reply = calmAnswer(site, request).toBuilder();
    var ended = DrainInfo.newBuilder().setState(DrainInfo.State.FINISHED).setStartedMs(1);
    ended.getPlanBuilder().setId("d");
    switch (request.getCallCase()) {
      case GET_SITES ->
          Shards.sitesIn(directory.federation()).stream()
              .filter(it ->
                  it.getVersion()
                      > request.getGetSites().getVersionsOrDefault(it.getName(), Long.MAX_VALUE))
              .forEach(reply.getGetSitesBuilder()::addSites);
      case GET_ZONE -> {
        ZoneInfo.Builder zone = reply.getGetZoneBuilder().setFormat(Format.NEWEST.number());
        zone.addLinksBuilder().setZone(site.equals("z01") ? "z02" : "z01").setAdmitted(1);
        zone.getProtectionBuilder().setKnownToSink(true);
        var worker = zone.addWorkersBuilder().addKinds("loan");
        worker.addCodeBuilder().setKind("loan").setVersion(2).setFingerprint("f");
      }
      case LIST_HEADS -> {
        for (String zone : List.of("z01", "z02")) {
          String job = "of-" + zone;
          if (directory.shards().siteOf(job).equals(site)
              && !request.getListHeads().getCountOnly()) {
            var head = reply.getListHeadsBuilder().addJobsBuilder().setJob(job).getHeadBuilder();
            head.setJob(job).setType(RecordType.CREATE).setZone(zone).setEpoch(1).setKind("bond");
          }
        }
      }
      case GET_HEADS ->
          reply.getGetHeadsBuilder().getJobsBuilderList().stream()
              .filter(it -> it.getJob().equals("of-z02"))
              .forEach(it -> it.getHeadBuilder().setZone("z02"));
      case LIST_JOBS ->
          reply
              .getListJobsBuilder()
              .addJobsBuilder()
              .setJob("of-" + site)
              .setZone(site)
              .setEpoch(1)
              .setKind("bond")
              .setStatus(JobInfo.Status.RUNNING);
      case JOB_HISTORY -> reply.getJobHistoryBuilder().setFound(true);
      case QUERY_JOB -> reply.getQueryJobBuilder().setAnswer("well");
      case GET_DRAIN -> reply.getGetDrainBuilder().setDrain(ended);
      case WATCH_DRAIN -> reply.getWatchDrainBuilder().setDrain(ended);
      case START_DRAIN -> reply.setStartDrain(ended);
      case UNDO_DRAIN -> reply.setUndoDrain(ended.setTotal(1));
      case CREATE_JOB -> reply.getCreateJobBuilder().setCreated(true).setZone(site);
      case MOVE -> reply.getMoveBuilder().setOutcome(MoveReply.Outcome.DONE);
      case PAUSE_JOB -> reply.getPauseJobBuilder().setDone(true);
      case UPGRADE_JOB -> reply.getUpgradeJobBuilder().setDone(true);
      case SEND_TO_JOB -> reply.getSendToJobBuilder().addAcceptedBuilder().setNumber(1);
      case SKIP_INSTRUCTION -> reply.getSkipInstructionBuilder().getSkippedBuilder();
      case RETIRE_JOB ->
          reply
              .getRetireJobBuilder()
              .setRetired(true)
              .getJobBuilder()
              .setStatus(JobInfo.Status.RETIRED);
      default -> {}
    }
    return reply.build();
  }

  /** As `keys rotate-tls` leaves a site's directory. */
  static void rotateTls(Path site) {
    Rotation.addAuthority(site);
    Rotation.promoteAuthority(site);
    Rotation.renewCertificates(site);
  }

  public CustodyClient client(Duration timeout) {
    var operators = SITES.stream().map(it -> Credentials.load(home.resolve(it + "/operator")));
    return new CustodyClient(directory, operators.toList(), _ -> Route.DIRECT, timeout);
  }

  /** Runs a command in this JVM. Its words are separated by spaces. */
  Result run(String command) {
    return run(command, home);
  }

  Result run(String command, Path from) {
    String[] args =
        Stream.concat(Stream.of(command.split(" ")), Stream.of("--home=" + from))
            .toArray(String[]::new);
    return RepeatedCommands.capture(Main.parserOf(new Changes(), args), args);
  }

  void stop(String site) {
    listeners.get(SITES.indexOf(site)).close();
  }

  @Override
  public void close() {
    listeners.forEach(Listener::close);
  }

  private final class Replica extends ReplicaGrpc.ReplicaImplBase {
    private final Site site;

    Replica(Site site) {
      this.site = site;
    }

    @Override
    public void getReplica(GetReplicaRequest request, StreamObserver<ReplicaInfo> caller) {
      var info =
          ReplicaInfo.newBuilder()
              .setSite(site.getName())
              .setNumber(1)
              .setRole(ReplicaInfo.Role.LEADER);
      if (areReplicasReady) {
        info.setNewestFormat(Format.NEWEST.number()).putAllSiteVersions(directory.versions());
        info.putRosterVersions("z01", Long.MAX_VALUE);
        if (!Shards.isSink(site.getName())) {
          info.addAllSigningKeys(
              SigningKeys.list(home.resolve(site.getName()).resolve("replica-1")));
        }
      }
      caller.onNext(info.build());
      caller.onCompleted();
    }
  }

  private final class Service extends SessionGrpc.SessionImplBase {
    private final String site;

    Service(String site) {
      this.site = site;
    }

    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> caller) {
      Script played = script;
      caller.onNext(Replies.getDefaultInstance());
      return new StreamObserver<>() {
        private boolean hasEnded;

        @Override
        public void onNext(Requests batch) {
          for (Request request : batch.getRequestsList()) {
            Reply reply = hasEnded ? null : played.answer(site, request);
            if (LOST.equals(reply)) {
              hasEnded = true;
              caller.onError(Status.UNAVAILABLE.asException());
            } else if (reply != null) {
              caller.onNext(
                  Replies.newBuilder()
                      .addReplies(reply.toBuilder().setId(request.getId()))
                      .build());
            }
          }
        }

        @Override
        public void onError(Throwable gone) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
