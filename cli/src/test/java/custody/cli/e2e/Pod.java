package custody.cli.e2e;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Runs a pod's containers under bubblewrap, with the user, the mounts and the arguments that a
 * kubelet would give them. All pods share the test's network, each at an address of its own.
 *
 * @param spec as the API server has it
 * @param bundle the unpacked image
 * @param home keeps its volumes
 */
record Pod(JsonObject spec, Path bundle, Path home, String ip) {

  /** Fills the volumes. {@code get} takes a kind and a name, and returns that object as JSON. */
  void mount(BinaryOperator<String> get) throws IOException {
    directory("data");
    for (JsonObject volume : objects(spec, "volumes")) {
      Path place = directory(volume.get("name").getAsString());
      if (volume.get("secret") instanceof JsonObject secret) {
        for (var file : filesOf(get.apply("secret", secret.get("secretName").getAsString()))) {
          byte[] text = Base64.getDecoder().decode(file.getValue().getAsString());
          Files.setAttribute(
              Files.write(place.resolve(file.getKey()), text),
              "unix:mode",
              secret.get("defaultMode").getAsInt());
        }
      } else if (volume.get("configMap") instanceof JsonObject map) {
        for (var file : filesOf(get.apply("configmap", map.get("name").getAsString()))) {
          Files.writeString(place.resolve(file.getKey()), file.getValue().getAsString());
        }
      }
    }
    // A kubelet makes the place of a mount inside a secret.
    Files.createDirectories(home.resolve("keys/signing"));
  }

  Custody.Running start() throws IOException {
    for (JsonObject container : objects(spec, "initContainers")) {
      start(container).await().exits(0);
    }
    return start(objects(spec, "containers").getFirst());
  }

  private Custody.Running start(JsonObject container) throws IOException {
    var mounts = new ArrayList<String>();
    for (JsonObject mount : objects(container, "volumeMounts")) {
      mounts.add(mount.has("readOnly") ? "--ro-bind" : "--bind");
      mounts.add(home.resolve(mount.get("name").getAsString()).toString());
      mounts.add(mount.get("mountPath").getAsString());
    }
    var command = new ArrayList<String>();
    if (!container.has("command")) {
      command.addAll(strings(process(bundle), "args"));
    }
    command.addAll(strings(container, "command"));
    for (String arg : strings(container, "args")) {
      command.add(arg.replace("$(POD_IP)", ip).replace("0.0.0.0", ip));
    }
    return inImage(bundle, home, mounts, command);
  }

  /** Starts a command as the image's user, with a root that is read-only. */
  static Custody.Running inImage(Path bundle, Path logs, List<String> mounts, List<String> command)
      throws IOException {
    JsonObject process = process(bundle);
    var all = new ArrayList<>(List.of("bwrap", "--clearenv", "--dev", "/dev"));
    for (String part : List.of("usr", "opt", "bin", "lib", "lib64", "etc/passwd", "etc/group")) {
      all.addAll(List.of("--ro-bind", bundle + "/rootfs/" + part, "/" + part));
    }
    all.addAll(List.of("--proc", "/proc", "--ro-bind", "/sys", "/sys"));
    all.addAll(List.of("--perms", "1777", "--tmpfs", "/tmp"));
    for (String parent : List.of("/etc", "/etc/custody", "/var", "/var/lib")) {
      all.addAll(List.of("--dir", parent, "--chmod", "755", parent));
    }
    all.addAll(mounts);
    all.addAll(List.of("--remount-ro", "/", "--chdir", process.get("cwd").getAsString()));
    JsonObject user = process.getAsJsonObject("user");
    all.addAll(List.of("/usr/bin/setpriv", "--clear-groups", "--no-new-privs"));
    all.addAll(List.of("--reuid=" + user.get("uid"), "--regid=" + user.get("gid"), "/usr/bin/env"));
    all.addAll(strings(process, "env"));
    all.add("CUSTODY_JAVA_OPTS=-XX:TieredStopAtLevel=1 -Dcustody.practice=off");
    all.addAll(command);
    return Programs.start(logs, all.toArray());
  }

  /** As `fsGroup` leaves it: root's, and all that is made in it has the group. */
  private Path directory(String name) throws IOException {
    Path place = Files.createDirectories(home.resolve(name));
    int group = spec.getAsJsonObject("securityContext").get("fsGroup").getAsInt();
    Files.setAttribute(place, "unix:gid", group);
    Files.setAttribute(place, "unix:mode", 02775);
    return place;
  }

  private static JsonObject process(Path bundle) throws IOException {
    return parse(Files.readString(bundle.resolve("config.json"))).getAsJsonObject("process");
  }

  private static Iterable<Map.Entry<String, JsonElement>> filesOf(String object) {
    return parse(object).getAsJsonObject("data").entrySet();
  }

  private static JsonObject parse(String json) {
    return JsonParser.parseString(json).getAsJsonObject();
  }

  private static List<JsonElement> list(JsonObject object, String key) {
    return object.has(key) ? object.getAsJsonArray(key).asList() : List.of();
  }

  private static List<JsonObject> objects(JsonObject object, String key) {
    return list(object, key).stream().map(JsonElement::getAsJsonObject).toList();
  }

  private static List<String> strings(JsonObject object, String key) {
    return list(object, key).stream().map(JsonElement::getAsString).toList();
  }
}
