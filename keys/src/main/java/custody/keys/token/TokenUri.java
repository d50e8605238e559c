package custody.keys.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Names a key pair in a token, in the form of RFC 7512. It holds no secret. */
public record TokenUri(String token, String object, Path module, Path pinFile) {
  public static final String SCHEME = "pkcs11:";

  private static final Pattern FORM = Pattern.compile(SCHEME + "([^?\\p{Cntrl}]*)\\?(\\P{Cntrl}*)");
  private static final Set<String> ATTRIBUTES =
      Set.of("token", "object", "module-path", "pin-source");

  public static TokenUri parse(String uri) {
    var parts = FORM.matcher(uri);
    if (!parts.matches()) {
      throw malformed();
    }
    Map<String, String> values = new HashMap<>();
    try {
      values.putAll(Splitter.on(';').withKeyValueSeparator('=').split(parts.group(1)));
      values.putAll(Splitter.on('&').withKeyValueSeparator('=').split(parts.group(2)));
      values.replaceAll((_, value) -> URLDecoder.decode(value.replace("+", "%2B"), UTF_8));
    } catch (IllegalArgumentException e) {
      throw malformed();
    }
    if (!values.keySet().equals(ATTRIBUTES)) {
      throw malformed();
    }
    return new TokenUri(
        values.getOrDefault("token", ""),
        values.getOrDefault("object", ""),
        absolute(values.getOrDefault("module-path", "")),
        absolute(values.getOrDefault("pin-source", "").replaceFirst("^file:", "")));
  }

  private static Path absolute(String path) {
    if (!path.startsWith("/") || path.contains("\0")) {
      throw malformed();
    }
    return Path.of(path);
  }

  // It does not quote the URI, in which someone may have put a PIN.
  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException(
        "name a token's key as pkcs11:token=LABEL;object=LABEL?module-path=/LIBRARY&pin-source=/FILE, with nothing more");
  }
}
