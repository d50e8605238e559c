package custody.cli.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Site;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FederationsTest {
  @TempDir Path home;
  private Path file;
  private Site zone;

  @BeforeEach
  void found() {
    file = home.resolve("federation.json");
    zone = create("z01");
    var _ = Federations.add(file, List.of(create("sink"), zone));
  }

  private Site create(String name) {
    return SiteKeys.create(home.resolve(name), name, List.of("a:1", "b:1", "c:1"));
  }

  private Site publish(Site.Builder changed) {
    return new SiteDirectory(home.resolve("z01")).publish(changed);
  }

  private Site inFile() {
    return FederationFile.read(file).getZones(0);
  }

  @Test
  void aDescriptionThatSaysWrittenOffIsRefused() {
    Site altered = zone.toBuilder().setVersion(9).setWrittenOff(true).build();
    assertThatThrownBy(() -> Federations.add(file, List.of(altered)))
        .hasMessageContaining("only the sink decides");
    assertThat(inFile()).isEqualTo(zone);
  }

  @Test
  void aReplicaTakesNoWriteOffFromItsFile() {
    Federations.writeOff(file, zone);
    var directory = new Directory(FederationFile.read(file), "sink");
    directory.learn(zone);
    assertThat(directory.site("z01")).isEqualTo(zone);
  }

  @Test
  void theHighestVersionIsWrittenOffLikeAnyOther() {
    Site highest = publish(zone.toBuilder().setVersion(Long.MAX_VALUE - 1));
    var _ = Federations.add(file, List.of(highest));
    Federations.writeOff(file, highest);
    assertThat(inFile().getWrittenOff()).isTrue();
  }

  @Test
  void aWriteOffIsRepeatedWithAnyVersionAndUndoesNoRevocation() {
    Site later = publish(zone.toBuilder().addRevokedKeys("stolen"));
    var _ = Federations.add(file, List.of(later));

    Federations.writeOff(file, Descriptions.writtenOff(zone));
    Federations.writeOff(file, Descriptions.writtenOff(later));

    assertThat(inFile()).isEqualTo(Descriptions.writtenOff(later));
  }

  @Test
  void theRootKeyAloneRevokesTheKeysOfAZoneThatIsWrittenOff() {
    Federations.writeOff(file, zone);
    Site forged =
        zone.toBuilder()
            .setTlsAuthority(Descriptions.authorities(zone))
            .addRevokedKeys("honest")
            .build();
    assertThatThrownBy(() -> Federations.add(file, List.of(forged)))
        .hasMessageContaining("not what its root key signed");

    var _ = Federations.add(file, List.of(publish(zone.toBuilder().addRevokedKeys("stolen"))));

    assertThat(inFile().getRevokedKeysList()).containsExactly("stolen");
    assertThat(inFile().getWrittenOff()).isTrue();
  }

  @Test
  void noChangeStartsFromAnOldDescription() {
    var _ = Federations.add(file, List.of(publish(zone.toBuilder())));
    assertThatThrownBy(() -> Federations.checkCurrent(file, zone)).hasMessageContaining("newer");
  }

  @Test
  void aLaterDescriptionTakesBackNoRevocation() {
    Site revoking = publish(zone.toBuilder().addRevokedKeys("stolen"));
    var _ = Federations.add(file, List.of(revoking));
    Site fromBackup = publish(zone.toBuilder().setVersion(revoking.getVersion()));

    assertThatThrownBy(() -> Federations.add(file, List.of(fromBackup)))
        .hasMessageContaining("revoked or retired");
    assertThat(inFile()).isEqualTo(revoking);
  }

  @Test
  void editsSideBySideAreAllKept() {
    List<Site> zones = IntStream.range(2, 10).mapToObj(i -> create("z0" + i)).toList();
    try (var threads = Executors.newCachedThreadPool()) {
      zones.forEach(site -> threads.execute(() -> Federations.add(file, List.of(site))));
    }
    assertThat(FederationFile.read(file).getZonesList()).containsAll(zones);
  }

  @Test
  void whoeverMayReplaceTheFileCanTakeItsLock() throws IOException {
    assertThat(Files.getPosixFilePermissions(home.resolve(".federation.json.lock")))
        .contains(PosixFilePermission.GROUP_WRITE, PosixFilePermission.OTHERS_WRITE);
  }
}
