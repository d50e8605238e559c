package custody.lineage;

import custody.api.CustodyRecord;
import custody.api.JobVersions;
import custody.api.RecordType;
import custody.api.Versions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a lineage states its job's version. As with {@link Pauses}, a Reassign's labels do. */
public final class Upgrades {
  private static final Pattern STATED = Pattern.compile("(first_)?version=([0-9]{1,9})");

  private Upgrades() {}

  public static String to(int version) {
    return "version=" + version;
  }

  /** For the Reassign right after a Create: the first state needs no converting. */
  public static String createdAt(int version) {
    return "first_" + to(version);
  }

  /** J4: versions only rise. */
  public static JobVersions after(CustodyRecord record, JobVersions before) {
    if (record.getType() != RecordType.REASSIGN || record.getLabels().isEmpty()) {
      return before;
    }
    Matcher stated = STATED.matcher(record.getLabels());
    int version = stated.matches() ? Integer.parseInt(stated.group(2)) : 0;
    if (version <= Versions.of(before)) {
      return before;
    }
    JobVersions.Builder after = before.toBuilder().setVersion(version);
    if (stated.group(1) != null && record.getPosition() == 1) {
      after.addStartsBuilder().setVersion(version);
    }
    return after.build();
  }
}
