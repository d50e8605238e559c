package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.Cosignature;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The keys that may certify a zone's records, as its root key signed them. Thread-safe. */
public final class Roster {
  private static final int MAX_KEYS = 32;
  private static final int REMEMBERED_CERTIFICATES = 64;
  private static final Pattern TEXT =
      Pattern.compile(
          "custody-roster/v1\nzone ([!-~]+)\nversion ([1-9][0-9]{0,17})\nquorum ([1-9][0-9]?)\n"
              + "((?:key [!-~]+\n){1,"
              + MAX_KEYS
              + "})");

  private final String note;
  private final String zone;
  private final long version;
  private final List<VerifierKey> keys;
  private final List<String> keyTexts;

  /** Encoded, since a certificate may share the bytes of a message that holds a big state. */
  private final LinkedHashSet<ByteString> recentlyChecked = new LinkedHashSet<>();

  private Roster(String note, String text) {
    Matcher fields = TEXT.matcher(text);
    if (!fields.matches()) {
      throw new LineageException(
          "a roster must be custody-roster/v1, a zone, a version from 1, a quorum and 1 to 32 keys");
    }
    this.note = note;
    zone = fields.group(1);
    version = Long.parseLong(fields.group(2));
    keyTexts = fields.group(4).lines().map(line -> line.substring("key ".length())).toList();
    keys = keyTexts.stream().map(VerifierKey::parse).toList();
    if (Integer.parseInt(fields.group(3)) != majorityOf(keys.size())) {
      throw new LineageException("the roster's quorum is not the majority of its keys");
    }
    var seen = new HashSet<ByteString>();
    for (VerifierKey key : keys) {
      if (!seen.add(key.raw())) {
        throw new LineageException("the roster lists one key twice, again as " + key.name());
      }
    }
  }

  /**
   * Reads a roster of this zone.
   *
   * @throws LineageException if it is malformed, another zone's, or not signed by the root key
   */
  public static Roster open(String note, String zone, String rootKey) {
    return open(
        note,
        named -> {
          if (!named.equals(zone)) {
            throw new LineageException("the roster is of the zone " + named + ", not " + zone);
          }
          return rootKey;
        });
  }

  /** Reads a roster of whichever zone it names, given each known zone's root key. */
  public static Roster open(String note, Function<String, @Nullable String> rootKeys) {
    SignedNote signed = SignedNote.parse(note);
    var roster = new Roster(note, signed.text());
    String rootKey = rootKeys.apply(roster.zone);
    if (rootKey == null) {
      throw new UnknownZoneException(roster.zone);
    }
    signed.requireOnlyRoot(rootKey, roster);
    return roster;
  }

  /**
   * Writes and signs a roster.
   *
   * @throws LineageException if {@link #open} would refuse it
   */
  public static String issue(
      String zone, long version, List<String> verifierKeys, NoteSigner root) {
    var text = new StringBuilder("custody-roster/v1\n");
    text.append("zone ").append(zone).append("\nversion ").append(version);
    text.append("\nquorum ").append(majorityOf(verifierKeys.size())).append('\n');
    verifierKeys.forEach(key -> text.append("key ").append(key).append('\n'));
    return open(root.signNote(text.toString()).toString(), zone, root.verifierKey()).note();
  }

  /** The zone that a roster claims to be of, unchecked. */
  public static String zoneOf(String note) {
    return new Roster(note, SignedNote.parse(note).text()).zone;
  }

  /** The hash of a roster as a leaf of its zone's tree. */
  public static ByteString leafHash(String note) {
    return Hashes.leaf(ByteString.copyFromUtf8(note));
  }

  public String note() {
    return note;
  }

  public String zone() {
    return zone;
  }

  public long version() {
    return version;
  }

  public int quorum() {
    return majorityOf(keys.size());
  }

  /** The verifier keys. A cosignature's key index is a place in this list. */
  public List<String> keys() {
    return keyTexts;
  }

  /** Whether one of these keys signed this checkpoint of the zone's tree. */
  public boolean accepts(Cosignature cosignature, long size, ByteString root) {
    int index = cosignature.getKeyIndex();
    var checkpoint = new Checkpoint(zone, size, root);
    return hasKey(index)
        && checkpoint.isWellFormed()
        && keys.get(index).verifies(checkpoint.signedBytes(), cosignature.getSignature());
  }

  /**
   * Checks that a quorum of distinct keys signed the certificate, and that it has no other
   * signature.
   *
   * @throws LineageException saying what is wrong with it
   */
  public void check(Certificate certificate) {
    ByteString encoded = certificate.toByteString();
    synchronized (recentlyChecked) {
      if (recentlyChecked.contains(encoded)) {
        return;
      }
    }
    checkSigners(certificate);
    for (Cosignature cosignature : certificate.getSignaturesList()) {
      if (!accepts(cosignature, certificate.getSize(), certificate.getRoot())) {
        throw new LineageException(
            "the signature by " + signerOf(cosignature).name() + " is wrong");
      }
    }
    synchronized (recentlyChecked) {
      recentlyChecked.add(encoded);
      if (recentlyChecked.size() > REMEMBERED_CERTIFICATES) {
        recentlyChecked.removeFirst();
      }
    }
  }

  private void checkSigners(Certificate certificate) {
    if (!certificate.getZone().equals(zone) || certificate.getRosterVersion() != version) {
      throw new LineageException("the checkpoint does not name " + this);
    }
    var signers = new BitSet();
    for (Cosignature cosignature : certificate.getSignaturesList()) {
      VerifierKey key = signerOf(cosignature);
      if (signers.get(cosignature.getKeyIndex())) {
        throw new LineageException("the signer " + key.name() + " is counted twice");
      }
      signers.set(cosignature.getKeyIndex());
    }
    if (signers.cardinality() < quorum()) {
      throw new LineageException(
          "too few signers: " + signers.cardinality() + ", and " + this + " needs " + quorum());
    }
  }

  /** The key that a cosignature claims to be by. */
  VerifierKey signerOf(Cosignature cosignature) {
    if (!hasKey(cosignature.getKeyIndex())) {
      throw new LineageException(
          "unknown key: " + this + " has no key " + cosignature.getKeyIndex());
    }
    return keys.get(cosignature.getKeyIndex());
  }

  /** The compact form of a note's signature line. */
  Cosignature cosignatureOf(SignedNote.Line line) {
    for (int i = 0; i < keys.size(); i++) {
      if (keys.get(i).isNamedBy(line)) {
        return Cosignature.newBuilder().setKeyIndex(i).setSignature(line.signature()).build();
      }
    }
    throw new LineageException("unknown key: " + line.name() + " is not in " + this);
  }

  private boolean hasKey(int index) {
    return index >= 0 && index < keys.size();
  }

  private static int majorityOf(int keys) {
    return keys / 2 + 1;
  }

  @Override
  public String toString() {
    return "roster " + version + " of " + zone;
  }
}
