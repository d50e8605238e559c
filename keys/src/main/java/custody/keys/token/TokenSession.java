package custody.keys.token;

import static custody.keys.token.Cryptoki.Function.CLOSE_SESSION;
import static custody.keys.token.Cryptoki.Function.FIND_OBJECTS;
import static custody.keys.token.Cryptoki.Function.FIND_OBJECTS_FINAL;
import static custody.keys.token.Cryptoki.Function.FIND_OBJECTS_INIT;
import static custody.keys.token.Cryptoki.Function.GET_ATTRIBUTE_VALUE;
import static custody.keys.token.Cryptoki.Function.GET_SLOT_LIST;
import static custody.keys.token.Cryptoki.Function.GET_TOKEN_INFO;
import static custody.keys.token.Cryptoki.Function.LOGIN;
import static custody.keys.token.Cryptoki.Function.OPEN_SESSION;
import static custody.keys.token.Cryptoki.Function.SIGN;
import static custody.keys.token.Cryptoki.Function.SIGN_INIT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.ProviderException;

/** One PKCS#11 session with the token that holds a key. Failures are {@link ProviderException}s. */
final class TokenSession implements AutoCloseable {
  private static final long CKF_SERIAL_SESSION = 4;
  private static final long CKU_USER = 1;
  private static final long CKA_CLASS = 0;
  private static final long CKA_LABEL = 3;
  private static final long CKA_KEY_TYPE = 0x100;
  private static final long CKA_EC_POINT = 0x181;
  private static final long CKO_PUBLIC_KEY = 2;
  private static final long CKO_PRIVATE_KEY = 3;
  private static final long CKK_EC_EDWARDS = 0x40;
  private static final long CKM_EDDSA = 0x1057;
  private static final long CKR_PIN_INCORRECT = 0xa0;
  private static final long CKR_USER_ALREADY_LOGGED_IN = 0x100;
  private static final int LABEL_BYTES = 32;
  private static final int KEY_BYTES = 32;
  private static final int SIGNATURE_BYTES = 64;
  // More than a CK_TOKEN_INFO or a public key takes.
  private static final int SCRATCH_BYTES = 512;

  /** No session could be opened. */
  static final class Unavailable extends ProviderException {
    private static final long serialVersionUID = 1;

    Unavailable(ProviderException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final TokenUri uri;
  private final Cryptoki library;
  private final long restarts;
  private final long session;
  private long privateKey;

  TokenSession(TokenUri uri, Cryptoki library) {
    this.uri = uri;
    this.library = library;
    this.restarts = library.restarts();
    try (var arena = Arena.ofConfined()) {
      var handle = arena.allocate(JAVA_LONG);
      library.call(OPEN_SESSION, findSlot(arena), CKF_SERIAL_SESSION, 0, 0, handle.address());
      session = handle.get(JAVA_LONG, 0);
    } catch (ProviderException e) {
      throw new Unavailable(e);
    }
  }

  boolean hasEnded() {
    return restarts != library.restarts();
  }

  /** False if the PIN is wrong. */
  boolean logIn(String pin) {
    try (var arena = Arena.ofConfined()) {
      var text = text(arena, pin);
      long result = library.attempt(LOGIN, session, CKU_USER, text.address(), text.byteSize());
      if (result == CKR_PIN_INCORRECT) {
        return false;
      }
      if (result != 0 && result != CKR_USER_ALREADY_LOGGED_IN) {
        throw Cryptoki.failure(LOGIN, result);
      }
      privateKey = findKey(arena, CKO_PRIVATE_KEY);
      return true;
    }
  }

  /** The 32 bytes of RFC 8032. */
  byte[] publicKey() {
    try (var arena = Arena.ofConfined()) {
      var point = arena.allocate(SCRATCH_BYTES);
      var attribute = arena.allocateFrom(JAVA_LONG, CKA_EC_POINT, point.address(), SCRATCH_BYTES);
      library.call(
          GET_ATTRIBUTE_VALUE, session, findKey(arena, CKO_PUBLIC_KEY), attribute.address(), 1);
      // Some tokens put a DER header of two bytes first.
      long header = attribute.getAtIndex(JAVA_LONG, 2) - KEY_BYTES;
      if (header != 0 && header != 2) {
        throw notOneKey();
      }
      return point.asSlice(header, KEY_BYTES).toArray(JAVA_BYTE);
    }
  }

  byte[] sign(byte[] message) {
    try (var arena = Arena.ofConfined()) {
      var mechanism = arena.allocateFrom(JAVA_LONG, CKM_EDDSA, 0, 0);
      var data = arena.allocateFrom(JAVA_BYTE, message);
      var signature = arena.allocate(SIGNATURE_BYTES);
      var length = arena.allocateFrom(JAVA_LONG, SIGNATURE_BYTES);
      library.call(SIGN_INIT, session, mechanism.address(), privateKey);
      library.call(
          SIGN, session, data.address(), message.length, signature.address(), length.address());
      return signature.toArray(JAVA_BYTE);
    }
  }

  @Override
  public void close() {
    if (!hasEnded()) {
      var _ = library.attempt(CLOSE_SESSION, session);
    }
  }

  private long findSlot(Arena arena) {
    var count = arena.allocate(JAVA_LONG);
    library.call(GET_SLOT_LIST, 1, 0, count.address());
    var slots = arena.allocate(JAVA_LONG, count.get(JAVA_LONG, 0));
    library.call(GET_SLOT_LIST, 1, slots.address(), count.address());
    var info = arena.allocate(SCRATCH_BYTES, JAVA_LONG.byteAlignment());
    for (long slot : slots.toArray(JAVA_LONG)) {
      if (library.attempt(GET_TOKEN_INFO, slot, info.address()) == 0
          && new String(info.asSlice(0, LABEL_BYTES).toArray(JAVA_BYTE), UTF_8)
              .stripTrailing()
              .equals(uri.token())) {
        return slot;
      }
    }
    throw new ProviderException(
        "%s has no token \"%s\": check its label, and that it is attached"
            .formatted(uri.module(), uri.token()));
  }

  private long findKey(Arena arena, long objectClass) {
    var label = text(arena, uri.object());
    long word = JAVA_LONG.byteSize();
    long[] template = {
      CKA_CLASS, arena.allocateFrom(JAVA_LONG, objectClass).address(), word,
      CKA_KEY_TYPE, arena.allocateFrom(JAVA_LONG, CKK_EC_EDWARDS).address(), word,
      CKA_LABEL, label.address(), label.byteSize()
    };
    var found = arena.allocate(JAVA_LONG, 2);
    var count = arena.allocate(JAVA_LONG);
    library.call(FIND_OBJECTS_INIT, session, arena.allocateFrom(JAVA_LONG, template).address(), 3);
    library.call(FIND_OBJECTS, session, found.address(), 2, count.address());
    library.call(FIND_OBJECTS_FINAL, session);
    if (count.get(JAVA_LONG, 0) != 1) {
      throw notOneKey();
    }
    return found.get(JAVA_LONG, 0);
  }

  private ProviderException notOneKey() {
    return new ProviderException(
        "the token \"%s\" must hold exactly one Ed25519 key pair labelled \"%s\""
            .formatted(uri.token(), uri.object()));
  }

  private static MemorySegment text(Arena arena, String text) {
    return arena.allocateFrom(JAVA_BYTE, text.getBytes(UTF_8));
  }
}
