package custody.keys.token;

import java.io.ByteArrayOutputStream;
import java.security.InvalidKeyException;
import java.security.InvalidParameterException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.SignatureSpi;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Signs with a {@link TokenKey}. Verifying needs no token, and is left to other providers. */
@SuppressWarnings("serial")
public final class TokenProvider extends Provider {
  public TokenProvider() {
    super("CustodyToken", "1", "Ed25519 signatures from a PKCS#11 token");
    putService(
        new Service(this, "Signature", "Ed25519", Signer.class.getName(), null, null) {
          @Override
          public Object newInstance(@Nullable Object parameter) {
            return new Signer();
          }
        });
  }

  private static final class Signer extends SignatureSpi {
    private final ByteArrayOutputStream message = new ByteArrayOutputStream();
    private @Nullable TokenKey key;

    @Override
    protected void engineInitSign(PrivateKey privateKey) throws InvalidKeyException {
      if (!(privateKey instanceof TokenKey inToken)) {
        throw new InvalidKeyException("the key is not in a token");
      }
      key = inToken;
      message.reset();
    }

    @Override
    protected void engineUpdate(byte one) {
      message.write(one);
    }

    @Override
    protected void engineUpdate(byte[] bytes, int offset, int length) {
      message.write(bytes, offset, length);
    }

    @Override
    protected byte[] engineSign() throws SignatureException {
      try {
        return Objects.requireNonNull(key).sign(message.toByteArray());
      } catch (RuntimeException e) {
        throw new SignatureException(e.getMessage(), e);
      } finally {
        message.reset();
      }
    }

    @Override
    protected void engineInitVerify(PublicKey publicKey) throws InvalidKeyException {
      throw new InvalidKeyException("this provider only signs");
    }

    @Override
    protected boolean engineVerify(byte[] signature) throws SignatureException {
      throw new SignatureException("this provider only signs");
    }

    @Deprecated
    @Override
    protected void engineSetParameter(String name, Object value) {
      throw new InvalidParameterException("Ed25519 has no parameters");
    }

    @Deprecated
    @Override
    protected Object engineGetParameter(String name) {
      throw new InvalidParameterException("Ed25519 has no parameters");
    }
  }
}
