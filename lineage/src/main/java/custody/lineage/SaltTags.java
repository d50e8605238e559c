package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.SinkJob;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells apart two jobs that have had one id, as when a zone and the sink have both lost the first.
 *
 * <p>A job's salt is with each of its states. Its Create has a short hash of that salt, the
 * <em>tag</em>, which the sink keeps. The tag is in the Create's reason, since released verifiers
 * reject a record with a new field.
 */
public final class SaltTags {
  private static final String PREFIX = "salt tag ";
  private static final Pattern STATED = Pattern.compile(PREFIX + "([0-9a-f]{16})");
  private static final ByteString DOMAIN = ByteString.copyFromUtf8("custody-salt-tag");

  private SaltTags() {}

  /** The reason for the Create of a job with this salt. */
  public static String reasonFor(ByteString salt) {
    return PREFIX + HexFormat.of().toHexDigits(of(salt));
  }

  /** It is 0 unless the record is a Create with a tag. */
  public static long statedBy(CustodyRecord record) {
    if (record.getType() != RecordType.CREATE) {
      return 0;
    }
    Matcher stated = STATED.matcher(record.getReason());
    return stated.matches() ? HexFormat.fromHexDigitsToLong(stated.group(1)) : 0;
  }

  /** The record's reason, unless that is a tag, which tells a person nothing. */
  public static String reasonToShow(CustodyRecord record) {
    return statedBy(record) == 0 ? record.getReason() : "";
  }

  /** Whether a state with this salt belongs to some other job than the one at the sink. */
  public static boolean isOfAnotherJob(ByteString salt, SinkJob job) {
    return job.getSaltTag() != 0 && job.getSaltTag() != of(salt);
  }

  private static long of(ByteString salt) {
    return Hashes.sha256(DOMAIN.concat(salt)).asReadOnlyByteBuffer().getLong() >>> 1;
  }
}
