package custody.core.sink.ledger;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import custody.api.Payment;
import java.io.IOException;

/**
 * Hashes the fields of a payment that a replay must reproduce. A job in memory keeps this for its
 * last payment, so confirming a replay needs no read of the ledger.
 *
 * <p>64 bits are enough, since a replay differs by accident. Whatever a worker could gain by
 * forging a match, it gains by writing its next step.
 */
final class Fingerprints {
  private Fingerprints() {}

  static long of(byte[] encodedPayment) {
    CodedInputStream fields = CodedInputStream.newInstance(encodedPayment);
    long fingerprint = 0;
    try {
      while (!fields.isAtEnd()) {
        int start = fields.getTotalBytesRead();
        int tag = fields.readTag();
        fields.skipField(tag);
        if (isReproduced(WireFormat.getTagFieldNumber(tag))) {
          int length = fields.getTotalBytesRead() - start;
          fingerprint =
              31 * fingerprint
                  + Hashing.farmHashFingerprint64()
                      .hashBytes(encodedPayment, start, length)
                      .asLong();
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("not an encoded payment", e);
    }
    return fingerprint;
  }

  /** A field that is added later counts, so that it can only cause a read, and no false match. */
  private static boolean isReproduced(int field) {
    return switch (field) {
      case Payment.JOB_FIELD_NUMBER,
          Payment.JOB_TAG_FIELD_NUMBER,
          Payment.EPOCH_FIELD_NUMBER,
          Payment.ZONE_FIELD_NUMBER,
          Payment.WORKER_FIELD_NUMBER,
          Payment.SEQUENCE_FIELD_NUMBER,
          Payment.TIME_MS_FIELD_NUMBER,
          Payment.PREVIOUS_SEQUENCE_FIELD_NUMBER ->
          false;
      default -> true;
    };
  }
}
