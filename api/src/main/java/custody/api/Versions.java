package custody.api;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** J4: the rules for versions that workers, zones and the sink share. */
public final class Versions {
  public static final int FIRST = 1;
  public static final int HIGHEST = 999_999_999;

  private Versions() {}

  /** The version that the job's next step will run. */
  public static int of(JobVersions job) {
    return Math.max(FIRST, job.getVersion());
  }

  /** The version that computes this step. For step 0, the one at which the job was created. */
  public static int at(JobVersions job, long step) {
    int version = FIRST;
    for (int i = 0; i < job.getStartsCount() && job.getStarts(i).getFirstStep() <= step; i++) {
      version = job.getStarts(i).getVersion();
    }
    return version;
  }

  /** The last step that is computed by the same version as this one. */
  public static long lastStepLike(JobVersions job, long step) {
    for (JobVersions.Start start : job.getStartsList()) {
      if (start.getFirstStep() > step) {
        return start.getFirstStep() - 1;
      }
    }
    return Long.MAX_VALUE;
  }

  /** The versions that the job needs to go on from its state after this step. */
  public static IntStream neededAfter(JobVersions job, long step) {
    IntStream later =
        job.getStartsList().stream()
            .filter(start -> start.getFirstStep() > step)
            .mapToInt(JobVersions.Start::getVersion);
    return IntStream.concat(IntStream.of(at(job, step + 1), of(job)), later);
  }

  /** A kind that is not listed has version 1, with no fingerprint. */
  public static List<Code> ofKind(String kind, Collection<Code> listed) {
    List<Code> found = listed.stream().filter(code -> code.getKind().equals(kind)).toList();
    return found.isEmpty()
        ? List.of(Code.newBuilder().setKind(kind).setVersion(FIRST).build())
        : found;
  }

  /**
   * What a worker or another zone lacks for this kind's jobs, worded to follow its name. It needs
   * an accepted build of each accepted version, since any of them may be needed for a replay.
   */
  public static Optional<String> lack(
      String kind, Collection<Code> accepted, Collection<Code> offered) {
    List<Code> wanted = ofKind(kind, accepted);
    List<Code> had = ofKind(kind, offered);
    for (Code code : wanted) {
      List<Code> builds = had.stream().filter(it -> it.getVersion() == code.getVersion()).toList();
      if (builds.stream().noneMatch(build -> wanted.stream().anyMatch(it -> match(it, build)))) {
        String verb = builds.isEmpty() ? "lacks" : "has another build of";
        return Optional.of("%s version %d of %s".formatted(verb, code.getVersion(), kind));
      }
    }
    return Optional.empty();
  }

  private static boolean match(Code one, Code other) {
    return one.getVersion() == other.getVersion()
        && (one.getFingerprint().equals(other.getFingerprint())
            || one.getFingerprint().isEmpty()
            || other.getFingerprint().isEmpty()
            || formerly(one).equals(other)
            || formerly(other).equals(one)
            || (one.getInherited()
                && other.getInherited()
                && formerly(one).equals(formerly(other))));
  }

  /** One build may come with and without its former fingerprint. */
  public static boolean isSame(Code one, Code other) {
    return one.getKind().equals(other.getKind())
        && one.getVersion() == other.getVersion()
        && one.getFingerprint().equals(other.getFingerprint());
  }

  /** An accepted build as a worker that has it describes it. */
  public static Code asOffered(Code build) {
    return build.toBuilder().clearInherited().build();
  }

  /** The build as 0.5.0 knows it. */
  public static Code formerly(Code build) {
    return build.getFormerFingerprint().isEmpty()
        ? build
        : build.toBuilder()
            .setFingerprint(build.getFormerFingerprint())
            .clearFormerFingerprint()
            .clearInherited()
            .build();
  }

  public static List<Code> formerly(List<Code> builds) {
    return builds.stream().map(Versions::formerly).toList();
  }

  public static boolean isValid(Code code) {
    return Limits.isName(code.getKind())
        && code.getVersion() >= FIRST
        && code.getVersion() <= HIGHEST
        && Stream.of(code.getFingerprint(), code.getFormerFingerprint())
            .allMatch(it -> it.isEmpty() || Limits.isName(it));
  }
}
