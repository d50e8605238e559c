package custody.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.RecordType;

/** A well-formed record, with its exact bytes and their leaf hash. */
public record HashedRecord(ByteString bytes, CustodyRecord record, ByteString hash) {
  public static final int FORMAT = 1;

  /**
   * Encodes a new record.
   *
   * @throws LineageException if {@link #parse} would refuse it
   */
  public static HashedRecord of(CustodyRecord record) {
    return checked(record.toByteString(), record);
  }

  /**
   * Reads a record that was written elsewhere.
   *
   * @throws LineageException if it is malformed, of another format or over a limit
   */
  public static HashedRecord parse(ByteString bytes) {
    try {
      return checked(bytes, CustodyRecord.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new LineageException("the bytes are not a record: " + e.getMessage(), e);
    }
  }

  /** A zone's certificate speaks only for that zone's own records. */
  void checkWrittenBy(String certifyingZone) {
    if (!record.getZone().equals(certifyingZone)) {
      throw new LineageException(
          certifyingZone + " cannot certify a record of " + record.getZone());
    }
  }

  private static HashedRecord checked(ByteString bytes, CustodyRecord record) {
    if (record.getFormat() != FORMAT) {
      throw new LineageException(
          "the record has format " + record.getFormat() + ", and this version reads only 1");
    }
    // Repeated, padded or unknown fields could make two readers see different records.
    if (!record.getUnknownFields().isEmpty() || record.getSerializedSize() != bytes.size()) {
      throw new LineageException("the record has unknown, repeated or padded fields");
    }
    checkFields(record);
    return new HashedRecord(bytes, record, Hashes.leaf(bytes));
  }

  private static void checkFields(CustodyRecord record) {
    RecordType type = record.getType();
    if (type == RecordType.RECORD_TYPE_UNSPECIFIED || type == RecordType.UNRECOGNIZED) {
      throw new LineageException("the record has the unknown type " + record.getTypeValue());
    }
    if (record.getJob().isEmpty() || record.getZone().isEmpty()) {
      throw new LineageException("the record does not name its job and its zone");
    }
    if (record.getEpoch() < 1
        || record.getPosition() < 0
        || record.getTimeMs() < 0
        || record.getStep() < 0
        || record.getPolicyVersion() < 0) {
      throw new LineageException("one of the record's numbers is out of range");
    }
    if (type == RecordType.TAKEOVER ? record.getAbsence() <= 0 : record.getAbsence() != 0) {
      throw new LineageException("a Takeover cites an absence, and no other record does");
    }
    checkHash("previous", record.getPrevious());
    checkHash("state_hash", record.getStateHash());
    checkLength("job", record.getJob(), Limits.NAME_CHARS);
    checkLength("zone", record.getZone(), Limits.NAME_CHARS);
    checkLength("peer", record.getPeer(), Limits.NAME_CHARS);
    checkLength("kind", record.getKind(), Limits.NAME_CHARS);
    checkLength("request_id", record.getRequestId(), Limits.NAME_CHARS);
    checkLength("requested_by", record.getRequestedBy(), 3 * Limits.NAME_CHARS);
    checkLength("reason", record.getReason(), Limits.REASON_CHARS);
    try {
      var _ = Labels.decode(record.getLabels());
    } catch (IllegalArgumentException e) {
      throw new LineageException("the record's labels are malformed: " + e.getMessage(), e);
    }
  }

  private static void checkHash(String field, ByteString hash) {
    if (!hash.isEmpty() && hash.size() != Hashes.BYTES) {
      throw new LineageException("the record's " + field + " is not a SHA-256 hash");
    }
  }

  private static void checkLength(String field, String text, int limit) {
    if (text.length() > limit) {
      throw new LineageException("the record's " + field + " is over " + limit + " characters");
    }
  }
}
