package custody.core.migration;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.api.Payment;
import custody.core.Key;
import custody.core.Store;
import java.util.concurrent.atomic.AtomicBoolean;

/** The rows that 0.2.0's sink wrote, one for each payment and record. They are read in place. */
public final class Format1Ledger {
  private static final char HASHES = 'h';
  private static final char PAYMENTS = 'p';

  private Format1Ledger() {}

  public static Payment payment(Store store, long sequence) {
    return requireNonNull(store.get(Key.of(PAYMENTS, sequence), Payment.parser()));
  }

  public static void deletePayment(Store store, long sequence) {
    store.delete(Key.of(PAYMENTS, sequence));
  }

  public static void purgePayments(Store store, long deletedThrough) {
    store.purgeDeletedFrom(PAYMENTS, Key.of(PAYMENTS, deletedThrough + 1));
  }

  public static boolean hasRecords(Store store) {
    var found = new AtomicBoolean();
    store.scan(
        Key.of(HASHES), Key.of(HASHES), BytesValue.parser(), (_, _) -> found.getAndSet(true));
    return found.get();
  }

  public static ByteString recordHash(Store store, String job, long position) {
    return requireNonNull(store.get(Key.of(HASHES, job, position), BytesValue.parser())).getValue();
  }

  static void putRecordHash(Store store, String job, long position, ByteString hash) {
    store.put(Key.of(HASHES, job, position), BytesValue.of(hash));
  }
}
