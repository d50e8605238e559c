package custody.drill;

import custody.api.Caller;
import java.nio.file.Path;

/** Where everything is in a cluster's directory. */
public record ClusterLayout(Path directory) {
  public ClusterLayout {
    directory = directory.toAbsolutePath().normalize();
  }

  public Path federationFile() {
    return directory.resolve("federation.json");
  }

  /** The site's keys, as {@code SiteKeys} lays them out. */
  public Path site(String site) {
    return directory.resolve(site);
  }

  /** The certificate and key of the site's operator, auditor or workers. */
  public Path credentials(String site, Caller.Role role) {
    return site(site).resolve(role.toString());
  }

  /** What the process is given as its {@code --dir}. */
  public Path home(Node node) {
    return node.isReplica()
        ? site(node.site()).resolve(node.name())
        : credentials(node.site(), Caller.Role.WORKER);
  }

  /** All that a replica writes. */
  public Path data(Node replica) {
    return home(replica).resolve("data");
  }

  /** Stands in for storage at another site. */
  public Path offsite() {
    return directory.resolve("offsite");
  }

  public Path logs() {
    return directory.resolve("logs");
  }

  public Path log(Node node) {
    return logs().resolve(node.site() + "-" + node.name() + ".log");
  }

  Path savedData(Node replica) {
    return home(replica).resolve("data-saved");
  }

  Path pidFile(Node node) {
    return site(node.site()).resolve(node.name() + ".pid");
  }

  Path planFile() {
    return directory.resolve("cluster.json");
  }

  Path draftPlanFile() {
    return directory.resolve("cluster.json.new");
  }
}
