package custody.client;

import java.util.List;

/**
 * What the takeover of a zone's jobs would do now.
 *
 * @param moving the jobs that are between this zone and another, which then decides their moves
 * @param left the jobs that no standby would take, by reason
 */
public record TakeoverForecast(List<Share> shares, long moving, List<Left> left) {
  /**
   * What one standby would get.
   *
   * @param freeBytes on its workers, or -1 if that is unknown or has no limit
   * @param problems why some of these jobs would not pay there
   */
  public record Share(
      String standby,
      long jobs,
      long neededBytes,
      long freeBytes,
      long replayedJobs,
      long replayedSteps,
      List<String> problems) {}

  /** {@code example} is one of the jobs. */
  public record Left(String why, long jobs, String example) {}

  public long takenJobs() {
    return shares.stream().mapToLong(Share::jobs).sum();
  }

  public long leftJobs() {
    return left.stream().mapToLong(Left::jobs).sum();
  }

  /** Whether every job that the zone holds would pay on. */
  public boolean isSound() {
    return left.isEmpty() && shares.stream().allMatch(share -> share.problems().isEmpty());
  }
}
