package custody.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Caller;
import custody.api.CreateJobReply;
import custody.api.HeadsReply;
import custody.api.KindCount;
import custody.api.LinkInfo;
import custody.api.Refusal;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.core.Durations;
import custody.drill.Ports;
import custody.keys.Rotation;
import custody.keys.SiteKeys;
import custody.server.health.ReplicaReport;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Listener;
import custody.transport.Origin;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HttpFrontTest implements Backend {
  private static final String CREATE = "/custody.v1.Zone/CreateJob";
  private static final String BATCH = "/custody.v1.Session/Open";
  private static final Path ALERTS = Path.of("../deploy/alerts.yml");

  private record Call(Caller caller, Request request) {}

  @AutoClose private final Ports ports = new Ports();
  @TempDir Path home;
  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  private final List<HttpClient> clients = new ArrayList<>();
  private volatile CompletableFuture<Reply> answer = completedFuture(Reply.getDefaultInstance());
  private volatile ReplicaInfo replica = ReplicaInfo.newBuilder().setSite("z01").build();
  private volatile boolean isHung;
  private Site site;
  private String address;
  private Directory directory;
  private HttpListener front;
  private HttpClient operator;

  @Override
  public List<CompletableFuture<Reply>> call(Caller caller, Origin origin, List<Request> requests) {
    requests.forEach(request -> calls.add(new Call(caller, request)));
    if (requests.stream().anyMatch(it -> it.getListHeads().getByKind())) {
      var page =
          HeadsReply.newBuilder().putKinds("netting", KindCount.newBuilder().setPaused(3).build());
      return List.of(completedFuture(Reply.newBuilder().setListHeads(page).build()));
    }
    return Collections.nCopies(requests.size(), answer);
  }

  @Override
  public ReplicaInfo replica() {
    return replica;
  }

  @Override
  public ReplicaInfo replicaInFull() {
    return replica;
  }

  @Override
  public Site site() {
    return site;
  }

  @Override
  public List<ReplicaReport> survey(ReplicaInfo self) {
    return List.of(ReplicaReport.answered(site.getReplicas(0), self));
  }

  @BeforeEach
  void start() throws Exception {
    address = ports.freeAddress();
    site = SiteKeys.create(home.resolve("z01"), "z01", List.of(address));
    directory = new Directory(FederationFile.of(List.of(site)));
    front =
        HttpFront.start(address, Credentials.load(home.resolve("z01/replica-1")), directory, this);
    operator = client("z01/operator");
  }

  @AfterEach
  void stop() {
    front.close();
    clients.forEach(HttpClient::shutdownNow);
  }

  @Test
  void aCallArrivesWithItsCallerAndTheLargestState() throws Exception {
    answer =
        completedFuture(
            Reply.newBuilder().setCreateJob(CreateJobReply.newBuilder().setZone("z01")).build());
    var response = post(CREATE, stateOf(4 << 20));
    assertThat(response.body())
        .isEqualTo(
            "{\"created\":false,\"zone\":\"z01\",\"same\":false,\"ended\":false,\"standby\":\"\",\"unprotected\":\"\",\"uncompared\":false}");
    var call = calls.remove();
    assertThat(call.caller()).hasToString("z01/operator/operator");
    assertThat(call.request().getCreateJob().getState().size()).isEqualTo(4 << 20);
  }

  @Test
  void everyCallOfTheApiHasAPath() throws Exception {
    for (String service : List.of("Zone", "Sink")) {
      for (var method :
          ReplicaInfo.getDescriptor().getFile().findServiceByName(service).getMethods()) {
        assertThat(post("/custody.v1." + service + "/" + method.getName(), "").statusCode())
            .isEqualTo(200);
      }
    }
    assertThat(calls.stream().map(call -> call.request().getCallCase()).distinct())
        .hasSize(Request.CallCase.values().length - 1);
  }

  @Test
  void refusalsKeepTheirCodeAndFollowersRedirect() throws Exception {
    var refusal = Refusal.newBuilder().setCode(Refusal.Code.PERMISSION_DENIED).setMessage("no");
    answer = completedFuture(Reply.newBuilder().setRefusal(refusal).build());
    assertRefused(post(CREATE, "{}"), 403, "{\"code\":\"permission_denied\",\"message\":\"no\"}");
    answer = failedFuture(Listener.notLeader(""));
    assertRefused(post(CREATE, "{}"), 503, "no leader");
    answer = failedFuture(Listener.notLeader(address));
    var redirect = post(CREATE, "{}");
    assertThat(redirect.statusCode()).isEqualTo(307);
    assertThat(redirect.headers().firstValue("Location"))
        .hasValue(at(CREATE).build().uri().toString());
  }

  @Test
  void badRequestsNameTheirCauseAndReachNothing() throws Exception {
    assertRefused(post(CREATE, "{\"jbo\":\"a\"}"), 400, "jbo");
    assertRefused(post(CREATE, "{\"job\":\"a\",\"job\":\"b\"}"), 400, "twice");
    assertRefused(post(CREATE, "{\"job\":\"a\"}{}"), 400, "malformed JSON at line 1");
    assertRefused(post(CREATE, "{\"job\":" + "[".repeat(100_000)), 400, "nest");
    assertRefused(post(CREATE, stateOf(7 << 20)), 413, "8 MiB");
    assertRefused(post("/custody.v1.Zone/Nothing", "{}"), 404, "no such call");
    assertRefused(
        post(BATCH, "{\"requests\":[{\"get_job\":{}},{\"list_jobs\":{}}]}"), 400, "a batch");
    assertRefused(
        post(BATCH, "{\"requests\":[" + "{\"move\":{}},".repeat(1000) + "{\"move\":{}}]}"),
        400,
        "1000");
    assertRefused(get(operator, CREATE), 405, "POST");
    assertRefused(send(operator, at(CREATE).POST(BodyPublishers.ofString("{}"))), 415, "json");
    assertRefused(send(operator, json(CREATE, new byte[] {'{', (byte) 0xff, '}'})), 400, "UTF-8");
    assertThat(calls).isEmpty();
  }

  @Test
  void aConnectionOutlivesRefusalsThatLeaveABodyUnread() throws Exception {
    for (int i = 0; i < 100; i++) {
      assertRefused(post("/nowhere", stateOf(200_000)), 404, "no such call");
    }
  }

  @Test
  void largeBodiesAreBoundedTogetherAndTheirRoomComesBack() throws Exception {
    answer = new CompletableFuture<>();
    var held = new ArrayList<CompletableFuture<HttpResponse<String>>>();
    for (int i = 0; i < 2; i++) {
      held.add(
          operator.sendAsync(
              json(CREATE, stateOf(5 << 20).getBytes(UTF_8)).build(), BodyHandlers.ofString()));
      calls.take();
    }
    assertRefused(post(CREATE, stateOf(4 << 20)), 429, "try again");
    answer.complete(Reply.getDefaultInstance());
    assertThat(held).allMatch(it -> it.join().statusCode() == 200);
    assertThat(post(CREATE, stateOf(4 << 20)).statusCode()).isEqualTo(200);
  }

  @Test
  void readersOfPaymentsHoldUpNoLookUp() throws Exception {
    answer = new CompletableFuture<>();
    for (int i = 0; i < JsonCalls.PAGES_AT_ONCE; i++) {
      var _ =
          operator.sendAsync(
              json("/custody.v1.Sink/ListPayments", "{}".getBytes(UTF_8)).build(),
              BodyHandlers.ofString());
      calls.take();
    }

    var _ =
        operator.sendAsync(
            json("/custody.v1.Sink/GetHeads", "{}".getBytes(UTF_8)).build(),
            BodyHandlers.ofString());

    assertThat(calls.poll(60, TimeUnit.SECONDS)).matches(it -> it.request().hasGetHeads());
  }

  @Test
  void aCallIsCancelledWhenItsCallerHangsUp() throws Exception {
    answer = new CompletableFuture<>();
    var _ = operator.sendAsync(json(CREATE, new byte[0]).build(), BodyHandlers.ofString());
    calls.take();
    operator.shutdownNow();
    assertThatThrownBy(answer::get).isInstanceOf(CancellationException.class);
  }

  @Test
  void strangersAndRevokedCertificatesGetNothing() throws Exception {
    SiteKeys.create(home.resolve("other"), "z01", List.of(address));
    assertThatThrownBy(() -> get(client("other/operator"), "/healthz"))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> get(client(), "/healthz")).isInstanceOf(IOException.class);

    assertThat(get(operator, "/healthz").statusCode()).isEqualTo(200);
    Rotation.addAuthority(home.resolve("z01"));
    Rotation.promoteAuthority(home.resolve("z01"));
    Files.move(home.resolve("z01/operator"), home.resolve("stolen"));
    Rotation.renewCertificates(home.resolve("z01"));
    directory.learn(Rotation.dropOldAuthorities(home.resolve("z01")));
    assertRefused(post(CREATE, "{}"), 401, "authority");
    assertThat(calls).isEmpty();
  }

  @Override
  public boolean isHung() {
    return isHung;
  }

  @Test
  void callsThatWaitForSignaturesHoldUpNoOtherListing() throws Exception {
    answer = new CompletableFuture<>();
    var records = json("/custody.v1.Zone/GetRecords", "{\"jobs\":[\"a\"]}".getBytes(UTF_8)).build();
    for (int i = 0; i < 8; i++) {
      var _ = operator.sendAsync(records, BodyHandlers.discarding());
      assertThat(calls.poll(1, TimeUnit.MINUTES)).isNotNull();
    }
    var jobs = json("/custody.v1.Zone/ListJobs", "{}".getBytes(UTF_8)).build();
    var _ = operator.sendAsync(jobs, BodyHandlers.discarding());
    assertThat(calls.poll(1, TimeUnit.MINUTES)).as("the listing").isNotNull();
  }

  @Test
  void aLeaderThatHangsIsNeitherAliveNorReady() throws Exception {
    replica = replica.toBuilder().setRole(ReplicaInfo.Role.LEADER).build();
    isHung = true;
    assertThat(get(operator, "/healthz").statusCode()).isEqualTo(503);
    assertThat(get(operator, "/readyz").statusCode()).isEqualTo(503);
  }

  @Test
  void aWaitingReplicaIsAliveAndNotReady() throws Exception {
    replica =
        replica.toBuilder().setRole(ReplicaInfo.Role.WAITING).setWaitingFor("replica 2").build();
    assertThat(get(operator, "/healthz").statusCode()).isEqualTo(200);
    assertRefused(get(operator, "/readyz"), 503, "replica 2");
    replica = replica.toBuilder().setRole(ReplicaInfo.Role.FOLLOWER).build();
    assertThat(get(operator, "/readyz").statusCode()).isEqualTo(503);
    replica = replica.toBuilder().setLeader(address).build();
    assertThat(get(operator, "/readyz").statusCode()).isEqualTo(200);
  }

  @Test
  @Tag("promtool")
  void metricsAreWellFormedAndCoverEveryAlert() throws Exception {
    replica =
        replica.toBuilder().setDataBytes(11).setDiskFreeBytes(13).putSiteVersions("z02", 4).build();
    var zone =
        ZoneInfo.newBuilder()
            .setSite(site)
            .setRoster(Files.readString(home.resolve("z01/replica-1").resolve(SiteKeys.ROSTER)))
            .setHeld(7)
            .setOutOfPlace(2)
            .putStoredCopies("z02", 1)
            .addLinks(
                LinkInfo.newBuilder()
                    .setZone("z02")
                    .setAdmitted(3)
                    .setHandoff(new Durations(500).describe()));
    answer = completedFuture(Reply.newBuilder().setGetZone(zone).build());
    String ofZone = get(operator, "/metrics").body();
    var lateness = new Durations(50, 250);
    List.of(50, 51, 999).forEach(lateness::add);
    var sink = SinkInfo.newBuilder().setLateness(lateness.describe()).setPayments(9);
    sink.getDatabaseBuilder().setSequence(4);
    answer = completedFuture(Reply.newBuilder().setGetSink(sink).build());
    String ofSink = get(operator, "/metrics").body();
    assertThat(ofZone)
        .contains(
            "custody_jobs_held{site=\"z01\"} 7.0",
            "custody_jobs_out_of_place{site=\"z01\"} 2.0",
            "problem=\"jobs_out_of_place\",site=\"z01\"} 1.0",
            "custody_data_bytes{site=\"z01\"} 11.0",
            "custody_disk_free_bytes{site=\"z01\"} 13.0",
            "custody_problem{level=\"failing\",problem=\"no_worker\",site=\"z01\"} 1.0",
            "custody_moves_admitted_total{peer=\"z02\",site=\"z01\"} 3.0");
    assertThat(ofSink).contains("le=\"0.05\"} 1\n", "le=\"0.25\"} 2\n", "le=\"+Inf\"} 3\n");
    assertThat(ofSink).contains("custody_sink_database_lag_payments{site=\"z01\"} 5.0");
    assertThat(ofSink).contains("custody_sink_kind_jobs_paused{kind=\"netting\",site=\"z01\"} 3.0");
    promtool(ofZone, "check", "metrics");
    promtool(ofSink, "check", "metrics");
    assertThat(Pattern.compile("custody_\\w+").matcher(Files.readString(ALERTS)).results())
        .isNotEmpty()
        .allSatisfy(metric -> assertThat(ofZone + ofSink).contains(metric.group() + "{"));

    answer = failedFuture(Listener.notLeader(""));
    assertThat(get(operator, "/metrics").body())
        .contains("leading{site=\"z01\"} 0.0")
        .doesNotContain("jobs_held");
    assertRefused(get(client("z01/worker"), "/metrics"), 403, "auditor");
  }

  @Test
  @Tag("promtool")
  void alertsFireWhenTheyShould() throws Exception {
    promtool("", "check", "rules", ALERTS.toString());
    promtool("", "test", "rules", "src/test/resources/alerts-test.yml");
  }

  private static void promtool(String input, String... arguments) throws Exception {
    var command = new ArrayList<>(List.of("promtool"));
    command.addAll(List.of(arguments));
    var process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (var in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static void assertRefused(HttpResponse<String> response, int status, String cause) {
    assertThat(response.body()).contains(cause);
    assertThat(response.statusCode()).isEqualTo(status);
  }

  private static String stateOf(int bytes) {
    return "{\"state\":\"" + Base64.getEncoder().encodeToString(new byte[bytes]) + "\"}";
  }

  private HttpClient client(String... credentials) throws Exception {
    var keys =
        List.of(credentials).stream().map(it -> Credentials.load(home.resolve(it)).keyManager());
    var tls = SSLContext.getInstance("TLS");
    tls.init(
        keys.toArray(KeyManager[]::new),
        new TrustManager[] {directory.trust().ofReplicas("z01")},
        null);
    clients.add(HttpClient.newBuilder().sslContext(tls).build());
    return clients.getLast();
  }

  private HttpRequest.Builder at(String path) {
    return HttpRequest.newBuilder(URI.create("https://" + Addresses.https(address) + path));
  }

  private HttpRequest.Builder json(String path, byte[] body) {
    return at(path)
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofByteArray(body));
  }

  private HttpResponse<String> post(String path, String body) throws Exception {
    return send(operator, json(path, body.getBytes(UTF_8)));
  }

  private HttpResponse<String> get(HttpClient client, String path) throws Exception {
    return send(client, at(path));
  }

  private static HttpResponse<String> send(HttpClient client, HttpRequest.Builder request)
      throws Exception {
    return client.send(request.build(), BodyHandlers.ofString());
  }
}
