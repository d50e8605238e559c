package custody.server.health;

import static custody.server.health.Problem.Kind.CITIES;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import custody.api.ReplicaInfo;
import java.util.List;

/** S5: finds a stretched site that would not outlast a city, or whose settings disagree. */
final class CityProblems {
  private CityProblems() {}

  static void find(SiteReport site, List<Problem> problems) {
    Multiset<String> cities = TreeMultiset.create();
    site.answers().stream()
        .map(ReplicaInfo::getCity)
        .filter(it -> !it.isEmpty())
        .forEach(cities::add);
    int all = site.replicas().size();
    for (String city : cities.elementSet()) {
      if (2 * cities.count(city) >= all) {
        problems.add(
            CITIES.saying(
                "%d of its %d replicas are in %s, so losing that city stops it. Move one to another city",
                cities.count(city), all, city));
      }
    }
    List<String> preferred =
        site.answers().stream().map(ReplicaInfo::getLeaderCity).distinct().toList();
    if (!cities.isEmpty() && cities.size() < site.answers().size()) {
      problems.add(
          CITIES.saying("only some of its replicas have the setting city. Give it to each"));
    } else if (preferred.size() > 1) {
      problems.add(
          CITIES.saying("its replicas differ in the setting leader_city. Give each the same"));
    } else if (cities.size() == all
        && preferred.stream().anyMatch(it -> !it.isEmpty() && !cities.contains(it))) {
      problems.add(
          CITIES.saying("its leader_city is %s, where it has no replica", preferred.getFirst()));
    }
  }
}
