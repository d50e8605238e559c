package baseline;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * What a zone stores, and the three txns of a move.
 *
 * <pre>
 * 'j' job        -> epoch, status, 256 bytes of state (none once GONE)
 * 'h' job epoch  -> the seal (in the source) or the admission (in the destination) of that epoch
 * </pre>
 */
final class Schema {
  static final byte HELD = 'H';
  static final byte SEALED = 'S';
  static final byte GONE = 'G';

  private static final byte[] STATE = new byte[256];

  static {
    new SplittableRandom(0).nextBytes(STATE);
  }

  private Schema() {}

  static RequestOp create(int job) {
    return put(jobKey(job), jobValue(0, HELD));
  }

  /** Held to sealed, if nobody has touched the job since {@code revision}. */
  static TxnRequest seal(int job, int epoch, long revision, byte[] seal) {
    return TxnRequest.newBuilder()
        .addCompare(unchangedSince(job, revision))
        .addSuccess(put(jobKey(job), jobValue(epoch, SEALED)))
        .addSuccess(put(historyKey(job, epoch + 1), UnsafeByteOperations.unsafeWrap(seal)))
        .build();
  }

  /**
   * Admits unless the zone has seen this epoch or a later one. The condition tests for staleness,
   * and the writes are in the else branch, because etcd fails any value test on a missing key.
   */
  static TxnRequest admit(int job, int epoch, byte[] admission) {
    var stale =
        Compare.newBuilder()
            .setKey(jobKey(job))
            .setTarget(Compare.CompareTarget.VALUE)
            .setResult(Compare.CompareResult.GREATER)
            .setValue(bytes(ByteBuffer.allocate(4).putInt(epoch)));
    return TxnRequest.newBuilder()
        .addCompare(stale)
        .addFailure(put(jobKey(job), jobValue(epoch, HELD)))
        .addFailure(put(historyKey(job, epoch), UnsafeByteOperations.unsafeWrap(admission)))
        .build();
  }

  /** Sealed to gone. The epoch stays, to fence late admissions. */
  static TxnRequest close(int job, int epoch, long revision) {
    return TxnRequest.newBuilder()
        .addCompare(unchangedSince(job, revision))
        .addSuccess(put(jobKey(job), jobValue(epoch, GONE)))
        .build();
  }

  static ByteString jobKey(int job) {
    return bytes(ByteBuffer.allocate(5).put((byte) 'j').putInt(job));
  }

  static ByteString historyKey(int job, int epoch) {
    return bytes(ByteBuffer.allocate(9).put((byte) 'h').putInt(job).putInt(epoch));
  }

  static int jobOf(ByteString key) {
    return key.asReadOnlyByteBuffer().get(new byte[1]).getInt();
  }

  static int epochOf(ByteString value) {
    return value.asReadOnlyByteBuffer().getInt();
  }

  static byte statusOf(ByteString value) {
    return value.byteAt(4);
  }

  private static ByteString jobValue(int epoch, byte status) {
    int stateBytes = status == GONE ? 0 : STATE.length;
    return bytes(
        ByteBuffer.allocate(5 + stateBytes).putInt(epoch).put(status).put(STATE, 0, stateBytes));
  }

  private static Compare.Builder unchangedSince(int job, long revision) {
    return Compare.newBuilder()
        .setKey(jobKey(job))
        .setTarget(Compare.CompareTarget.MOD)
        .setResult(Compare.CompareResult.EQUAL)
        .setModRevision(revision);
  }

  private static RequestOp put(ByteString key, ByteString value) {
    return RequestOp.newBuilder()
        .setRequestPut(PutRequest.newBuilder().setKey(key).setValue(value))
        .build();
  }

  private static ByteString bytes(ByteBuffer full) {
    return UnsafeByteOperations.unsafeWrap(full.rewind());
  }
}
