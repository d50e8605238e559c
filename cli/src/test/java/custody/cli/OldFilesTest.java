package custody.cli;

import custody.api.Reply;
import custody.api.Site;
import custody.keys.Rotation;
import custody.keys.SiteKeys;
import custody.loopback.Loopback;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With an old federation file or an old home, a command acts as with new ones, or refuses. */
class OldFilesTest {
  @TempDir Path home;
  @AutoClose ScriptedFederation sites;

  @BeforeEach
  void start() throws IOException {
    sites = new ScriptedFederation(home);
  }

  @Test
  void mayStopCountsTheReplicasThatTheFileLacks() throws IOException {
    String shard = "sink-1-of-2";
    sites.run("replica may-stop " + shard + " 1").exits(1).says("needs them all");
    Site.Builder grown = Sites.site(sites.directory, shard).toBuilder().setVersion(2);
    grown.addReplicasBuilder().setNumber(2).setAddress(Loopback.freeAddress());
    sites.directory.learn(grown.build());

    sites.run("replica may-stop " + shard + " 1").exits(1).says("replica 2 is down");
  }

  @Test
  void anAuthorityThatTheFileShowsAsRevokedIssuesNothing() throws IOException {
    Path keys = home.resolve("z01");
    Path backup = Files.copy(keys.resolve(SiteKeys.SITE), home.resolve("backup"));
    Rotation.addAuthority(keys);
    Rotation.promoteAuthority(keys);
    Rotation.renewCertificates(keys);
    sites.directory.learn(Rotation.dropOldAuthorities(keys));
    Files.copy(backup, keys.resolve(SiteKeys.SITE), StandardCopyOption.REPLACE_EXISTING);
    FederationFile.write(home.resolve("federation.json"), sites.directory.federation());

    sites.run("keys renew-tls z01").exits(2).says("old backup");
    sites.run("keys issue z01 operator ada").exits(2).says("old backup");
  }

  @Test
  void aRunningSiteShowsThatRootAndTheFileAreBothOld(@TempDir Path present, @TempDir Path backup)
      throws IOException {
    sites.close();
    sites =
        new ScriptedFederation(
            present,
            it -> {
              OldFederationFileTest.copy(it, backup);
              ScriptedFederation.rotateTls(it.resolve("z01"));
              Rotation.dropOldAuthorities(it.resolve("z01"));
            });
    FederationFile.write(backup.resolve("federation.json"), FederationFile.of(sites.founded));

    sites.run("keys renew-tls z01", backup).exits(2).says("old backup");
    sites.run("keys issue z01 operator ada").exits(0);
  }

  @Test
  void aReplicaThatMissedARevocationBlocksNoIssuing(@TempDir Path newest) {
    OldFederationFileTest.copy(home, newest);
    ScriptedFederation.rotateTls(newest.resolve("z01"));
    sites.founded.set(0, Rotation.dropOldAuthorities(newest.resolve("z01")));
    FederationFile.write(newest.resolve("federation.json"), FederationFile.of(sites.founded));

    sites.run("keys renew-tls z01", newest).exits(0);
  }

  @Test
  void aClientLearnsOfANewAuthorityFromAnotherSite(@TempDir Path present) throws IOException {
    sites.close();
    sites = new ScriptedFederation(present, it -> ScriptedFederation.rotateTls(it.resolve("z01")));
    sites.script = sites::fullAnswer;
    FederationFile.write(present.resolve("federation.json"), FederationFile.of(sites.founded));

    sites.run("policy show z01").exits(0);
  }

  @Test
  void aSenderIsToldThatItsFileLacksTheJobsZone() {
    sites.founded.removeFirst();
    FederationFile.write(home.resolve("federation.json"), FederationFile.of(sites.founded));

    sites.run("job send j --key=k --body=b ").exits(3).says("z01, which the federation file lacks");
  }

  @Test
  void aDrainWarnsOfTheCopiesOfAZoneThatTheFileLacks() {
    sites.script =
        (site, request) -> {
          Reply.Builder reply = sites.fullAnswer(site, request).toBuilder();
          if (request.hasGetZone()) {
            reply.getGetZoneBuilder().setClosed(true).putStoredCopies("z03", 7);
          }
          return reply.build();
        };

    sites.run("drain z01").says("z03 has 7 jobs whose only copy is in z01");
  }
}
