package custody.server;

import custody.core.Setting;
import java.util.Map;

/**
 * S5: where a replica of a stretched site is, and where its operator wants the leader. Either may
 * be empty.
 */
record Cities(String own, String ofLeader) {
  private static final int LONGEST_NAME = 64;

  /** Throws {@link IllegalArgumentException}, naming the setting, if one is wrong. */
  static Cities of(Map<String, String> settings) {
    var cities =
        new Cities(
            settings.getOrDefault(Setting.CITY, ""),
            settings.getOrDefault(Setting.LEADER_CITY, ""));
    if (Math.max(cities.own.length(), cities.ofLeader.length()) > LONGEST_NAME) {
      throw new IllegalArgumentException(
          "a city's name has at most " + LONGEST_NAME + " characters");
    } else if (cities.own.isEmpty() && !cities.ofLeader.isEmpty()) {
      throw new IllegalArgumentException(
          "leader_city needs the setting city too, which says where this replica is");
    }
    return cities;
  }

  boolean shouldLead() {
    return !own.isEmpty() && own.equals(ofLeader);
  }
}
