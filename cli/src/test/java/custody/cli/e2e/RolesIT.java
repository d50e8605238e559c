package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.MethodDescriptor;
import custody.api.Caller;
import custody.api.MoveReply;
import custody.api.ReplicaInfo;
import custody.api.Request;
import custody.api.SenderGrant;
import custody.api.SetSenderRequest;
import custody.drill.job.SettlementJob;
import custody.keys.SiteKeys;
import custody.replication.proto.ReplicationGrpc;
import custody.transport.ProtoJson;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every call against every role, by each way in. The zone that is called is z01. */
class RolesIT {
  /** Each method, and a pattern for the "site/role" of those who may call it. */
  private static final Map<String, String> ALLOWED =
      Map.ofEntries(
          entry(
              "Zone/(CreateJob|RetireJob|RetryJob|PauseJob|UpgradeJob|SetCode|SetSender|GetJobHistory|SkipInstruction|Move|Abort|SetPolicy|StartDrain|UndoDrain|UpdateDrain|Close|Reopen|SetRoster|SetStandbys|RecoverZone|SetSite|Finalize)|Replica/Vouch",
              "z01/operator"),
          entry(
              "Zone/(Get(?!Sites|JobHistory).*|List.*|Preview.*|WatchDrain)|Sink/GetSink",
              ".*/(operator|auditor)"),
          entry("Sink/(ListHeads|GetTakenRecords)", ".*/(operator|auditor)|z0./peer"),
          entry(
              "Sink/(ListPayments|ListInDoubt|ListDelayed|ListAnswers)", "sink/(operator|auditor)"),
          entry(
              "Sink/(SetSite|AcceptClocks|BackUp|ExcuseZones|Finalize|ArchivePayments|WriteOff|OrderTakeover|SetDelivery|Deliver|DismissAnswers|ResolveInDoubt)",
              "sink/operator"),
          entry("Zone/(QueryJob|SendToJob)", "z01/operator|.*/sender"),
          entry("(Zone|Sink)/GetSites", ".*"),
          entry("Sink/GetHeads", ".*/(operator|auditor|sender)|z0./peer"),
          entry("Zone/ReplayCopy", "(z01|sink)/operator"),
          entry("Sink/(Reserve|Advance|AddInstructions|ReadJob|DropInstruction)", "z0./peer"),
          entry("Sink/ReportSteps", "z0./(worker|peer)"),
          entry("Sink/Write", "z0./worker"),
          entry("Workers/Attach", "z01/worker"),
          entry("Peers/Link", "z02/peer"),
          entry("Session/Open", ".*"),
          entry("Replica/GetReplica", ".*/(operator|auditor)|z01/peer"));

  private static final List<Status.Code> LET_IN =
      List.of(
          Status.Code.OK,
          Status.Code.INVALID_ARGUMENT,
          Status.Code.NOT_FOUND,
          Status.Code.FAILED_PRECONDITION);

  // An election mid-test would turn a direct call's answer into "ask another replica".
  @AutoClose
  private static final Cluster CLUSTER = Cluster.up("--zones=2", "--set=election_timeout_ms=3000");

  /** The senders have grants for every job, so only their role limits them. */
  @BeforeAll
  static void allowSenders() {
    for (String site : List.of("z01", "z02", "sink")) {
      SiteKeys.issue(
          CLUSTER.home().resolve(site),
          Caller.Role.SENDER,
          "sender",
          CLUSTER.home().resolve(site).resolve("sender"));
      try (var client = CLUSTER.client()) {
        var grant =
            SetSenderRequest.newBuilder()
                .setGrant(SenderGrant.newBuilder().setIssuer(site))
                .build();
        List.of("z01", "z02").forEach(zone -> await(client.zone(zone).setSender(grant)));
      }
    }
  }

  static Stream<String> holders() {
    return Stream.of("z01/", "z02/", "sink/")
        .flatMap(site ->
            Stream.of("operator", "auditor", "sender", "worker", "replica-1").map(site::concat));
  }

  @ParameterizedTest
  @MethodSource("holders")
  void eachRoleMayMakeItsOwnCallsAndNoOthers(String credentials) throws Exception {
    try (var atZone = new Holder(CLUSTER, credentials, "z01");
        var atSink = new Holder(CLUSTER, credentials, "sink")) {
      for (var service : ReplicaInfo.getDescriptor().getFile().getServices()) {
        boolean sink = service.getName().equals("Sink");
        for (var method : service.getMethods()) {
          check(sink ? atSink : atZone, sink ? "sink" : "z01", method);
        }
      }
      if (credentials.endsWith("sender")) {
        for (String page : List.of("metrics", "healthz", "readyz")) {
          assertThat(atZone.post(page, "").statusCode()).as(page).isEqualTo(403);
        }
        assertThat(atZone.knock("grpc.reflection.v1.ServerReflection/ServerReflectionInfo"))
            .isEqualTo(Status.Code.PERMISSION_DENIED);
      }
      if (!credentials.equals("z01/replica-1")) {
        assertThat(ReplicationGrpc.getServiceDescriptor().getMethods())
            .isNotEmpty()
            .allSatisfy(it ->
                assertThat(atZone.knock(it.getFullMethodName()))
                    .isEqualTo(Status.Code.PERMISSION_DENIED));
      }
    }
  }

  @Test
  void neitherAnAuditorNorAnotherZonesOperatorChangesAnything() {
    try (var client = CLUSTER.client()) {
      await(
          client.create(
              "z01",
              "kept",
              SettlementJob.KIND,
              Map.of(),
              SettlementJob.initialState("kept", 64, 1000)));
      eventually(() -> assertThat(client.sink().payments("kept")).isNotEmpty());
      var before = await(client.zone("z01").info());
      for (String holder : List.of("z01/auditor", "z02/operator")) {
        for (String command : List.of("move kept --to z02", "job retire kept", "drain z01")) {
          CLUSTER
              .run((Object[]) (command + " --credentials .custody/" + holder).split(" ", -1))
              .exits(1)
              .says(holder, "may not");
        }
      }
      var after = await(client.zone("z01").info());
      assertThat(after.getTreeSize()).isEqualTo(before.getTreeSize());
      assertThat(after.getDrainsList()).isEmpty();
      assertThat(await(client.locate("kept")).getZone()).isEqualTo("z01");
    }
  }

  @Test
  void anAuditorSeesWhoAskedAndNoJobState() throws Exception {
    ByteString state = SettlementJob.initialState("secret", 256, 1000);
    // The filler, which no step changes.
    String secret = state.substring(128, 160).toString(ISO_8859_1);
    try (var client = CLUSTER.client();
        var auditor = new Holder(CLUSTER, "sink/auditor", "sink")) {
      await(client.create("z01", "secret", SettlementJob.KIND, Map.of(), state));
      assertThat(await(client.move("secret", "z02", "")).getOutcome())
          .isEqualTo(MoveReply.Outcome.DONE);
      eventually(() -> assertThat(client.sink().payments("secret")).isNotEmpty());
      var seen = ByteString.EMPTY;
      for (String zone : List.of("z01", "z02")) {
        seen =
            seen.concat(
                read(
                    auditor,
                    zone,
                    "get_job:{job:secret} list_jobs:{} list_transfers:{} get_zone:{} list_records:{} get_consistency:{} get_records:{jobs:[secret],with_copies:true} preview_drain:{plan:{id:dry}}"));
      }
      seen = seen.concat(read(auditor, "sink", "list_heads:{} list_payments:{} get_sink:{}"));
      assertThat(seen.toString(ISO_8859_1))
          .contains("secret", "z01/operator/operator")
          .doesNotContain(secret);
    }
  }

  private static ByteString read(Holder holder, String site, String calls) {
    var replies = ByteString.EMPTY;
    for (String call : calls.split(" ", -1)) {
      var request = Request.newBuilder();
      ProtoJson.merge("{" + call.replaceAll("\\w+", "\"$0\"") + "}", request);
      replies = replies.concat(await(holder.client.call(site, request.build())).toByteString());
    }
    return replies;
  }

  private static void check(Holder holder, String site, MethodDescriptor method) throws Exception {
    String name = method.getService().getName() + "/" + method.getName();
    var expected = isAllowed(holder.caller, name) ? LET_IN : List.of(Status.Code.PERMISSION_DENIED);
    assertThat(holder.knock("custody.v1." + name)).as("%s by gRPC", name).isIn(expected);
    for (var field : Request.getDescriptor().getOneofs().getFirst().getFields()) {
      if (field.getMessageType().equals(method.getInputType())) {
        var request = Request.newBuilder();
        request.setField(field, request.newBuilderForField(field).build());
        var reply = await(holder.client.exchange(site, request.build(), holder.client.timeout()));
        var code = Status.fromCodeValue(reply.getRefusal().getCodeValue()).getCode();
        assertThat(code).as("%s in a session", name).isIn(expected);
        assertThat(holder.post("custody.v1." + name, "{}").statusCode())
            .as("%s by HTTP", name)
            .isIn(expected.equals(LET_IN) ? List.of(200, 400, 404) : List.of(403));
      }
    }
  }

  private static boolean isAllowed(Caller caller, String method) {
    var rules = ALLOWED.entrySet().stream().filter(rule -> method.matches(rule.getKey())).toList();
    assertThat(rules).as("the rule for %s", method).hasSize(1);
    return (caller.site() + "/" + caller.role()).matches(rules.getFirst().getValue());
  }
}
