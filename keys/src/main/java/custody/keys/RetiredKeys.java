package custody.keys;

import com.google.common.collect.Sets;
import custody.transport.KeyFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;

/** The signing keys that have left a zone's roster. Their files stay on the replicas' disks. */
record RetiredKeys(SiteDirectory site) {
  Set<String> all() {
    return Files.exists(file()) ? Set.copyOf(KeyFiles.read(file()).lines().toList()) : Set.of();
  }

  void add(Collection<String> keys) {
    KeyFiles.write(file(), String.join("\n", new TreeSet<>(Sets.union(all(), Set.copyOf(keys)))));
  }

  private Path file() {
    return site.root().resolve("retired-keys");
  }
}
