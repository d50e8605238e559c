package custody.core;

import custody.core.log.Command;
import custody.core.log.Entry;
import java.util.List;

/**
 * What a site may write: in its log, in its rows and between its replicas.
 *
 * <p>Each site has one logged format, which never falls. A new site starts with the newest. Any
 * other keeps its format until its operator finalizes it, so that its processes can go back to the
 * release before. A command that was proposed just before that may be applied just after it.
 */
public record Format(int number) {
  public static final Format NEWEST = new Format(Committed.FORMAT);

  /** The format of 0.3.1. Zones with older data may have a lower one. */
  public static final Format V4 = new Format(4);

  /** Reads a field that format 5 added, and that is therefore 0 at a site of 0.3.1. */
  public static Format orV4(int field) {
    return field == 0 ? V4 : new Format(field);
  }

  /** Whether the site may use this feature. */
  public boolean has(Feature feature) {
    return number >= feature.format();
  }

  /** Whether this format is that one, or a later one. */
  public boolean isAtLeast(int format) {
    return number >= format;
  }

  /** Raises a site to this format. */
  public Command.Builder command() {
    return Command.newBuilder().setUseFormat(number);
  }

  /** Raises a site to this format. As a site's first entry, it starts the site with this format. */
  public Entry entry(long timeMs) {
    return Committed.entry(this, timeMs, List.of(command().build()));
  }
}
