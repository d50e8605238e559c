package custody.keys.token;

import com.google.protobuf.ByteString;
import custody.lineage.Ed25519;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.ProviderException;
import java.security.PublicKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A private key that never leaves its token. It connects at first use, and again after a failure.
 */
@SuppressWarnings("serial") // A session cannot be serialized, which is as it should be.
public final class TokenKey implements PrivateKey {
  private static final Map<TokenUri, TokenKey> KEYS = new ConcurrentHashMap<>();

  private final TokenUri uri;
  private final Function<Path, String> readPin;
  private @Nullable TokenSession session;
  private @Nullable String rejectedPin;

  private TokenKey(TokenUri uri, Function<Path, String> readPin) {
    this.uri = uri;
    this.readPin = readPin;
  }

  /** One object for each key, so that reading a key file again opens no second session. */
  public static TokenKey at(TokenUri uri, Function<Path, String> readPin) {
    return KEYS.computeIfAbsent(uri, _ -> new TokenKey(uri, readPin));
  }

  public PublicKey publicKey() {
    return Ed25519.publicKey(ByteString.copyFrom(use(TokenSession::publicKey)));
  }

  byte[] sign(byte[] message) {
    return use(open -> open.sign(message));
  }

  private synchronized byte[] use(Function<TokenSession, byte[]> operation) {
    Cryptoki library = Cryptoki.load(uri.module());
    try {
      return library.use(() -> use(library, operation));
    } catch (TokenSession.Unavailable _) {
      // The token may have been attached since the library last looked.
      library.restartIfIdle();
      return library.use(() -> use(library, operation));
    }
  }

  private byte[] use(Cryptoki library, Function<TokenSession, byte[]> operation) {
    try {
      if (session == null || session.hasEnded()) {
        session = new TokenSession(uri, library);
        logIn(session);
      }
      return operation.apply(session);
    } catch (RuntimeException e) {
      if (session != null) {
        session.close();
        session = null;
      }
      throw e;
    }
  }

  // A token locks after a few wrong PINs, so a wrong one is never tried twice.
  private void logIn(TokenSession opened) {
    String pin = readPin.apply(uri.pinFile()).lines().findFirst().orElse("");
    if (pin.equals(rejectedPin) || !opened.logIn(pin)) {
      rejectedPin = pin;
      throw new ProviderException(
          "the token \"%s\" rejects the PIN in %s: correct it"
              .formatted(uri.token(), uri.pinFile()));
    }
  }

  @Override
  public String getAlgorithm() {
    return "Ed25519";
  }

  @Override
  public @Nullable String getFormat() {
    return null;
  }

  @Override
  public byte @Nullable [] getEncoded() {
    return null;
  }
}
