package custody.api;

import java.util.List;

/**
 * Whether replicas could elect a leader and serve, by what they say of themselves. {@code
 * may-stop}, {@code status}, {@code /readyz} and the removal of a replica all go by this.
 */
public final class Fitness {
  private Fitness() {}

  /**
   * Whether it leads, or keeps up with a leader, by the word of {@code judge}: that leader or
   * itself.
   */
  public static boolean keepsUp(ReplicaInfo replica, ReplicaInfo judge) {
    boolean follows =
        replica.getRole() == ReplicaInfo.Role.FOLLOWER && !replica.getLeader().isEmpty();
    return (follows || replica.getRole() == ReplicaInfo.Role.LEADER)
        && !judge.getSuspendedList().contains(replica.getNumber())
        && !isCatchingUp(replica, judge);
  }

  /** Whether the site would have to wait for it. */
  public static boolean isCatchingUp(ReplicaInfo replica, ReplicaInfo judge) {
    return judge.getStragglersList().contains(replica.getNumber()) || replica.getUnnoted();
  }

  /** Followers that each reach the leader may not reach each other. */
  public static boolean couldElect(List<ReplicaInfo> fit, int voters) {
    return fit.stream().anyMatch(one -> couldLead(one, fit, voters));
  }

  /** Whether it is in touch with enough of these, which include it. */
  public static boolean couldLead(ReplicaInfo one, List<ReplicaInfo> fit, int voters) {
    return fit.stream().filter(it -> areInTouch(one, it)).count() > voters / 2;
  }

  /** Whether a follower could not succeed its leader, though enough others run. */
  public static boolean isCutOff(ReplicaInfo follower, ReplicaInfo leader, Site site) {
    List<ReplicaInfo> running =
        site.getReplicasList().stream()
            .map(Member::getNumber)
            .filter(it -> it != leader.getNumber() && !leader.getUnheardList().contains(it))
            .map(it -> ReplicaInfo.newBuilder().setNumber(it).build())
            .toList();
    int voters = site.getReplicasCount();
    return running.size() > voters / 2 && !couldLead(follower, running, voters);
  }

  private static boolean areInTouch(ReplicaInfo one, ReplicaInfo other) {
    return !one.getUnheardList().contains(other.getNumber())
        && !other.getUnheardList().contains(one.getNumber());
  }
}
