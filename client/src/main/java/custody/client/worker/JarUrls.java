package custody.client.worker;

import com.google.common.collect.MapMaker;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.net.spi.URLStreamHandlerProvider;
import java.util.Map;
import java.util.jar.JarEntry;
import org.jspecify.annotations.Nullable;

/**
 * The URLs of jobs' resources. They have a scheme of their own, since a {@code jar:} URL leads to
 * the file on the disk. This is public only for the JDK, which opens a URL that has been a string.
 */
public final class JarUrls extends URLStreamHandlerProvider {
  private static final String SCHEME = "custody-jar";

  /** Copies with one hash serve the same bytes, so any that is still in use will do. */
  private static final Map<JarCopy, String> HASHES = new MapMaker().weakKeys().makeMap();

  static URL of(JarCopy jar, String name) {
    HASHES.put(jar, jar.hash);
    try {
      return URL.of(new URI(SCHEME, null, "/" + jar.hash + "/" + name, null), new Handler());
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException(e);
    }
  }

  @Override
  public @Nullable URLStreamHandler createURLStreamHandler(String protocol) {
    return SCHEME.equals(protocol) ? new Handler() : null;
  }

  private static final class Handler extends URLStreamHandler {
    @Override
    protected URLConnection openConnection(URL resource) {
      return new URLConnection(resource) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() throws IOException {
          String[] parts = URI.create(resource.getPath()).getPath().split("/", 3);
          for (JarCopy jar : HASHES.keySet()) {
            JarEntry entry =
                parts.length == 3 && jar.hash.equals(parts[1]) ? jar.find(parts[2]) : null;
            if (entry != null) {
              return jar.open(entry);
            }
          }
          throw new FileNotFoundException(resource.toString());
        }
      };
    }
  }
}
