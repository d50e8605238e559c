package custody.server.health;

import custody.api.Member;
import custody.api.ReplicaInfo;
import org.jspecify.annotations.Nullable;

/**
 * One replica's answer, or why there is none.
 *
 * @param distrusted it runs, but one end would not accept the other's certificate
 */
public record ReplicaReport(
    int number, String address, @Nullable ReplicaInfo info, String error, boolean distrusted) {
  public static ReplicaReport answered(Member member, ReplicaInfo info) {
    return new ReplicaReport(member.getNumber(), member.getAddress(), info, "", false);
  }

  public static ReplicaReport failed(Member member, String error, boolean distrusted) {
    return new ReplicaReport(member.getNumber(), member.getAddress(), null, error, distrusted);
  }

  public boolean leads() {
    return info != null && info.getRole() == ReplicaInfo.Role.LEADER;
  }

  /** Why it does not serve. */
  public String obstacle() {
    if (info != null) {
      return "waits for " + info.getWaitingFor();
    }
    return distrusted
        ? "runs, but cannot be asked: " + error
        : "is down (%s: %s)".formatted(address, error);
  }

  public boolean serves() {
    return leads() || (info != null && info.getRole() == ReplicaInfo.Role.FOLLOWER);
  }
}
