package custody.cli.e2e;

import static java.util.concurrent.TimeUnit.MINUTES;

import custody.api.Caller;
import custody.api.Member;
import custody.client.CustodyClient;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** One certificate's holder, with each way to call one site's leader: a session, gRPC and HTTP. */
final class Holder implements AutoCloseable {
  private static final MethodDescriptor.Marshaller<byte[]> BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream unread) {
          return new byte[0];
        }
      };

  final Caller caller;
  final CustodyClient client;
  final ManagedChannel grpc;
  private final Dialer dialer;
  private final HttpClient http;
  private final String leader;

  Holder(Cluster cluster, String credentialsAtHome, String site) throws GeneralSecurityException {
    var directory = new Directory(FederationFile.read(cluster.home().resolve("federation.json")));
    var credentials = Credentials.load(cluster.home().resolve(credentialsAtHome));
    try (var processes = cluster.processes()) {
      List<Member> replicas = Objects.requireNonNull(directory.site(site)).getReplicasList();
      leader = replicas.get(processes.leader(site).number() - 1).getAddress();
    }
    caller = credentials.caller();
    client = new CustodyClient(directory, List.of(credentials), Route.DIRECT);
    dialer = new Dialer(credentials, directory, Route.DIRECT);
    grpc = dialer.dial(site, leader);
    var tls = SSLContext.getInstance("TLS");
    tls.init(
        new KeyManager[] {credentials.keyManager()},
        new TrustManager[] {directory.trust().ofReplicas(site)},
        null);
    http =
        HttpClient.newBuilder().sslContext(tls).followRedirects(HttpClient.Redirect.NORMAL).build();
  }

  HttpResponse<String> post(String method, String json) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + Addresses.https(leader) + "/" + method))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(json));
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Sends one empty message to any gRPC method. OK if that gets an answer. */
  Status.Code knock(String method) {
    return send(method, new byte[0], /* endsAtAnswer= */ true);
  }

  /** How a gRPC method ends that is sent one message. */
  Status.Code endOf(String method, byte[] message) {
    return send(method, message, /* endsAtAnswer= */ false);
  }

  private Status.Code send(String method, byte[] message, boolean endsAtAnswer) {
    var descriptor =
        MethodDescriptor.newBuilder(BYTES, BYTES)
            .setFullMethodName(method)
            .setType(MethodDescriptor.MethodType.UNKNOWN)
            .build();
    var call = grpc.newCall(descriptor, CallOptions.DEFAULT.withDeadlineAfter(1, MINUTES));
    var code = new CompletableFuture<Status.Code>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(byte[] answer) {
            if (endsAtAnswer) {
              code.complete(Status.Code.OK);
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            code.complete(status.getCode());
          }
        },
        new Metadata());
    call.request(Integer.MAX_VALUE);
    call.sendMessage(message);
    call.halfClose();
    return code.join();
  }

  @Override
  public void close() {
    grpc.shutdownNow();
    dialer.close();
    client.close();
    http.shutdownNow();
  }
}
