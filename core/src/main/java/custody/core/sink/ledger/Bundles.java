package custody.core.sink.ledger;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.StringValue;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.core.Key;
import custody.core.Pages;
import custody.core.Store;
import custody.core.log.ArchiveFile;
import custody.core.log.BundlesRow;
import custody.core.log.StoredBundle;
import custody.core.sink.archive.ArchivedList;
import custody.lineage.Roster;
import java.util.HashMap;
import java.util.Map;

/**
 * The records that the shard has taken, with their proofs and rosters (Z8). They are kept in the
 * bundles that brought them, numbered from 1, so records that came together share one proof. {@link
 * RecordHashes} has each record's bundle. The oldest bundles may be only in the archive.
 */
public final class Bundles implements ArchivedList {
  /** Proving one record means hashing its whole bundle, so big bundles are kept in parts. */
  public static final int MAX_RECORDS = 32;

  /** More than that many records and their proof can need. */
  private static final int MAX_UNPADDED_BYTES = 256 << 10;

  private static final ByteString EXTENT = Key.of(Tables.BUNDLE_EXTENT);
  private static final char PAGES = Tables.BUNDLES;
  private static final char FILES = Tables.BUNDLE_FILES;
  private static final char ROSTERS = Tables.BUNDLE_ROSTERS;
  private static final int IN_PAGE = 8;

  private final Store store;
  private final Pages pages;
  private final BundlesRow.Builder extent = BundlesRow.newBuilder();
  private final HeldRow<BundlesRow> storedExtent;

  /** By zone, the version of a roster that is known to be stored. */
  private final Map<String, Long> storedRosters = new HashMap<>();

  public Bundles(Store store) {
    this.store = store;
    storedExtent = new HeldRow<>(store, EXTENT, extent::build);
    extent.mergeFrom(storedExtent.read(BundlesRow.getDefaultInstance()));
    pages = new Pages(store, PAGES, IN_PAGE, extent.getLast());
    if (archived() > 0) {
      purgeArchived();
    }
  }

  /** Returns the bundle's number. */
  long add(Bundle bundle, Roster roster, long nextPayment) {
    keep(roster);
    Bundle unpadded =
        bundle.getSerializedSize() <= MAX_UNPADDED_BYTES
            ? bundle
            : Store.parse(bundle.toByteString(), DiscardUnknownFieldsParser.wrap(Bundle.parser()));
    pages.append(
        StoredBundle.newBuilder()
            .setBundle(unpadded)
            .setNextPayment(nextPayment)
            .build()
            .toByteString());
    extent.setLast(extent.getLast() + 1);
    storedExtent.onChanged();
    return extent.getLast();
  }

  private void keep(Roster roster) {
    if (storedRosters.getOrDefault(roster.zone(), 0L) != roster.version()) {
      ByteString key = Key.of(ROSTERS, roster.zone(), roster.version());
      if (store.get(key, StringValue.parser()) == null) {
        store.put(key, StringValue.of(roster.note()));
      }
      storedRosters.put(roster.zone(), roster.version());
    }
  }

  public long last() {
    return extent.getLast();
  }

  @Override
  public long archived() {
    return extent.getArchived();
  }

  /** Of a bundle that is not archived. */
  public StoredBundle get(long number) {
    return Store.parse(pages.get(number - 1), StoredBundle.parser());
  }

  /** The signed roster that certifies a stored bundle. Rosters are never archived. */
  public String rosterOf(Certificate certificate) {
    ByteString key = Key.of(ROSTERS, certificate.getZone(), certificate.getRosterVersion());
    return requireNonNull(store.get(key, StringValue.parser())).getValue();
  }

  /** Frees the file's bundles. It ignores a file that does not follow the last. */
  public void addFile(ArchiveFile file) {
    if (file.getFirst() == archived() + 1 && file.getLast() <= last()) {
      store.put(Key.of(FILES, file.getLast()), file);
      pages.deleteBelow(archived(), file.getLast());
      extent.setArchived(file.getLast());
      storedExtent.onChanged();
      if (file.getFirst() == 1) {
        purgeArchived();
      }
    }
  }

  private void purgeArchived() {
    store.purgeDeletedFrom(PAGES, Key.of(PAGES, archived() / IN_PAGE));
  }

  @Override
  public ArchiveFile fileOf(long number) {
    return ArchivedList.fileIn(store, FILES, number);
  }
}
