package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The image, and the chart against a real API server. {@link Pod} stands in for the kubelet. */
@Tag("image")
class KubernetesIT {
  private static final String SETUP =
      """
      export KUBECONFIG=$PWD/kubeconfig HOME=$PWD
      chart=%s/deploy/chart
      """
          .formatted(Custody.ROOT);

  private static Path bundle;

  @TempDir Path directory;
  private final List<Custody.Running> servers = new ArrayList<>();
  private final Map<String, Custody.Running> pods = new HashMap<>();

  @BeforeAll
  static void buildTheImage(@TempDir Path logs) throws IOException {
    Result built = Programs.run(logs, Custody.ROOT.resolve("lab/release/image")).exits(0);
    bundle = Path.of(built.out().strip());
  }

  @AfterEach
  void stop() {
    pods.values().forEach(Custody.Running::close);
    servers.forEach(Custody.Running::close);
  }

  @Test
  void theImageRunsTheDemoFromItsOwnCache() throws IOException {
    assertThat(bundle.resolve("rootfs/opt/custody/lib"))
        .isDirectoryContaining(it -> it.toString().endsWith(".aot") && it.toFile().length() > 0);
    try (var demo = Pod.inImage(bundle, directory, List.of(), List.of("custody", "demo"))) {
      demo.await().exits(0).says("none doubled", "Every check passed");
    }
  }

  @Test
  void theChartsPodsAreFoundedOnceAndPayThroughARollingRestart() throws IOException {
    install();
    List<String> names = List.of("east", "sink");
    for (String site : names) {
      for (int number = 1; number <= 3; number++) {
        startReplica(site, number);
      }
    }
    start("deployment", "east-worker", "127.0.3.1");
    Custody custody = Custody.in(directory);
    eventually(() -> custody.run("status", "east").exits(1).says("custody replica found"));

    for (String site : names) {
      eventually(() -> custody.ok("replica", "found", site).says(site + " is founded"));
      custody.run("replica", "found", site).exits(2).says("is not new");
    }
    eventually(() -> custody.ok("status"));
    custody.ok("job", "create", "loan", "--zone", "east");

    for (String site : names) {
      for (int number = 1; number <= 3; number++) {
        custody.ok("replica", "may-stop", site, number, "--wait", "2m");
        terminate(site + "-replica-" + number);
        custody
            .run("replica", "may-stop", site, number % 3 + 1)
            .exits(1)
            .says("must not stop yet: replica " + number + " is down");
        startReplica(site, number);
      }
    }
    eventually(() -> custody.ok("status"));
    custody.ok("job", "create", "later", "--zone", "east");
    eventually(() -> assertThat(custody.ok("payments", "later", "--json").out()).isNotEmpty());
    custody.ok("audit");
    shell("for ip in 1.1 2.1 3.1; do curl -fsS 127.0.$ip:8080/{healthz,readyz}; done").exits(0);
  }

  @Test
  void aRecoveredReplicaIsToldOnceAndBadValuesAreRefused() throws IOException {
    install();
    shell("helm template east $chart --set image=x --set replica.port=1").exits(1).says("replica");
    shell("helm template east $chart --set image=x").exits(1).says("workers.args");

    shell("helm upgrade sink $chart --reuse-values --set replicas.recovery=2").exits(0);
    try (var replica = startReplica("sink", 1)) {
      replica.await().exits(2).says("gets its data from the off-site log");
    }

    Path marker = directory.resolve("sink-replica-1/data/data/recovering");
    assertThat(marker).hasContent("2");
    Files.delete(marker);
    Custody.Running again = startReplica("sink", 1);
    eventually(() -> assertThat(again.err()).contains("listens on 127.0.2.1:7000"));
  }

  @Test
  void aReplicaLeavesNoDataBehindAndListensWhereItIsTold() throws IOException {
    shell("custody init sink 127.0.2.{1,2,3}:7000; custody federation add .custody/sink/site.json")
        .exits(0);
    String start =
        "exec custody sink --dir .custody/sink/replica-1 --federation .custody/federation.json"
            + " --set offsite=none --data elsewhere --bind 127.0.9.9";
    shell(start).exits(2).says("Move what it has to elsewhere");

    Files.move(directory.resolve(".custody/sink/replica-1/data"), directory.resolve("elsewhere"));
    servers.add(Custody.in(directory).startScript(start));

    eventually(() -> shell("for port in 7000 7001; do : </dev/tcp/127.0.9.9/$port; done").exits(0));
    assertThat(directory.resolve("elsewhere/replica")).isNotEmptyDirectory();
    assertThat(directory.resolve(".custody/sink/replica-1/data")).doesNotExist();
  }

  private void install() {
    startApiServer();
    String manual =
        "sed -n '/^ *# Load the keys/,/^ *```/{/```/!p}' $chart/../../docs/kubernetes.md";
    shell(
            """
            custody init east 127.0.1.{1,2,3}:7000
            custody init sink 127.0.2.{1,2,3}:7000
            custody federation add .custody/{east,sink}/site.json
            kubectl label namespace default pod-security.kubernetes.io/warn=restricted
            for site in east sink; do eval "$(%s | grep -v '^ *site=')"; done
            zone=(east $chart --set image=custody --set 'workers.args={--stand-in}')
            sink=(sink $chart --set image=custody --set command=sink --set replicas.settings.offsite=none)
            { helm template "${zone[@]}"; helm template "${sink[@]}" --set replicas.recovery=1; } |
              kubectl apply --dry-run=server --validate=strict --warnings-as-errors -f -
            helm install "${zone[@]}"
            helm install "${sink[@]}"
            """
                .formatted(manual))
        .exits(0);
  }

  private void startApiServer() {
    Custody custody = Custody.in(directory);
    servers.add(custody.startScript("exec etcd --data-dir etcd"));
    servers.add(
        custody.startScript(
            """
            openssl genrsa -out accounts.key 2048
            echo 'token,admin,1,system:masters' >tokens.csv
            exec kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=certificates \
              --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --endpoint-reconciler-type=none \
              --token-auth-file=tokens.csv --service-account-issuer=https://127.0.0.1 \
              --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key
            """));
    eventually(() ->
        shell(
                """
                kubectl config set-cluster test --server=https://127.0.0.1:6443 --certificate-authority=certificates/apiserver.crt
                kubectl config set-credentials admin --token=token
                kubectl config set-context test --cluster=test --user=admin
                kubectl config use-context test
                kubectl get --raw /readyz
                kubectl get namespace default
                """)
            .exits(0));
  }

  @CanIgnoreReturnValue
  private Custody.Running startReplica(String site, int number) throws IOException {
    String ip = "127.0.%d.%d".formatted(site.equals("east") ? 1 : 2, number);
    return start("statefulset", site + "-replica-" + number, ip);
  }

  @CanIgnoreReturnValue
  private Custody.Running start(String kind, String name, String ip) throws IOException {
    JsonObject spec =
        shell("kubectl get %s %s -o jsonpath={.spec.template.spec}".formatted(kind, name))
            .exits(0)
            .json();
    var pod = new Pod(spec, bundle, directory.resolve(name), ip);
    pod.mount((type, it) -> shell("kubectl get %s %s -o json".formatted(type, it)).exits(0).out());
    Custody.Running running = pod.start();
    pods.put(name, running);
    return running;
  }

  /** Bubblewrap passes no signal on. */
  private void terminate(String name) {
    Custody.Running pod = requireNonNull(pods.remove(name));
    pod.process().children().forEach(ProcessHandle::destroy);
    pod.await().says("Stopped");
  }

  private Result shell(String script) {
    return Custody.in(directory).script(SETUP + script);
  }
}
