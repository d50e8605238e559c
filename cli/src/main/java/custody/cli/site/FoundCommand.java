package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.client.CustodyClient;
import custody.keys.SiteDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * {@code custody replica found}. Empty replicas cannot tell a new site from one that has lost its
 * disks. The marks that {@code init} made tell them apart, and this uses them up.
 */
@Command(
    name = "found",
    description = "Start a new site whose replicas run with --data, and wait for their first data.")
final class FoundCommand implements Callable<Integer> {
  @Mixin OwnSite own;

  @Override
  public Integer call() throws IOException {
    Site site = own.description();
    var keys = new SiteDirectory(own.directory());
    List<Member> members = site.getReplicasList();
    List<Path> marks = members.stream().map(it -> keys.foundingMark(it.getNumber())).toList();
    if (marks.stream().noneMatch(Files::exists)) {
      throw Failure.badInput(
          "%1$s is not new: it was founded, or its replicas have the marks that found it. If it does not serve, see `custody status %1$s`",
          own.name);
    }
    boolean isNew;
    try (CustodyClient client = own.connection.open()) {
      List<ReplicaInfo> replicas =
          members.stream()
              .map(it -> await(client.replica(own.name, it.getAddress(), client.timeout())))
              .toList();
      if (isHalfFounded(replicas)) {
        throw Failure.failed(
            "%1$s has no leader, and only some of its replicas have data. If this command was interrupted, run `custody replica vouch %1$s NUMBER --accept-risk` for each that waits, and then this again. Otherwise see `custody status %1$s`",
            own.name);
      }
      isNew = replicas.stream().allMatch(it -> it.getTerm() == 0);
      if (isNew) {
        members.forEach(it -> await(client.vouch(own.name, it.getAddress())));
      }
    }
    for (Path mark : marks) {
      Files.deleteIfExists(mark);
    }
    own.output.say(
        Map.of("founded", isNew),
        "%s %s.".formatted(own.name, isNew ? "is founded" : "was founded already"));
    return Exit.OK;
  }

  /** A site that has lost most of its disks looks the same, so only its operator can tell. */
  static boolean isHalfFounded(List<ReplicaInfo> replicas) {
    return replicas.stream().noneMatch(it -> it.getRole() == ReplicaInfo.Role.LEADER)
        && replicas.stream().anyMatch(it -> it.getTerm() > 0)
        && replicas.stream().anyMatch(it -> it.getTerm() == 0);
  }
}
