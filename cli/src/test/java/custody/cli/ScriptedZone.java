package custody.cli;

import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Site;
import custody.keys.SiteKeys;
import custody.loopback.Loopback;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Listener;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs commands against a zone z01 whose answers a test gives. No sink answers, unless a test plays
 * it instead.
 */
abstract class ScriptedZone extends SessionGrpc.SessionImplBase {
  @TempDir Path home;
  @AutoClose Listener zone;

  abstract Reply.Builder answer(Request request);

  String playedSite() {
    return "z01";
  }

  @BeforeEach
  void start() throws IOException {
    String address = Loopback.freeAddress();
    List<Site> sites = new ArrayList<>();
    for (String name : List.of("z01", "sink")) {
      String at = name.equals(playedSite()) ? address : Loopback.freeAddress();
      sites.add(SiteKeys.create(home.resolve(name), name, List.of(at)));
    }
    FederationFile.write(home.resolve("federation.json"), FederationFile.of(sites));
    var credentials = Credentials.load(home.resolve(playedSite() + "/replica-1"));
    var directory = new Directory(FederationFile.of(sites));
    zone = Listener.start(address, credentials, directory, List.of(bindService()));
  }

  int run(String... words) {
    var args = new ArrayList<>(List.of(words));
    args.add("--home=" + home);
    return Main.withEveryCommand().execute(args.toArray(String[]::new));
  }

  @Override
  public StreamObserver<Requests> open(StreamObserver<Replies> caller) {
    caller.onNext(Replies.getDefaultInstance());
    return new StreamObserver<>() {
      @Override
      public void onNext(Requests batch) {
        var replies = Replies.newBuilder();
        for (Request request : batch.getRequestsList()) {
          // A client asks for news of the sites by itself, at times that no test chooses.
          if (!request.hasGetSites()) {
            replies.addReplies(answer(request));
          }
        }
        caller.onNext(replies.build());
      }

      @Override
      public void onError(Throwable gone) {}

      @Override
      public void onCompleted() {}
    };
  }
}
