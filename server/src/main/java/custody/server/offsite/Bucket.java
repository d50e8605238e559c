package custody.server.offsite;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.net.InetAddresses;
import custody.core.offsite.Storage;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A place on S3-compatible storage. The SDK finds the credentials, in its usual places. */
final class Bucket {
  private static final String FORM = "s3://BUCKET[/PREFIX]?region=REGION[&endpoint=URL]";

  /** Enough for a file of 4 MiB at 1 Mbit/s. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final String name;
  private final String prefix;

  /** Making one takes most of a second, so that waits for the first call, which is off the loop. */
  private final Supplier<S3Client> client;

  Bucket(String address) {
    URI uri = URI.create(address);
    Map<String, String> options =
        Splitter.on('&')
            .omitEmptyStrings()
            .withKeyValueSeparator('=')
            .split(Strings.nullToEmpty(uri.getQuery()));
    String region = options.getOrDefault("region", "");
    if (uri.getHost() == null
        || uri.getPort() >= 0
        || uri.getUserInfo() != null
        || region.isBlank()
        || !Set.of("region", "endpoint").containsAll(options.keySet())) {
      throw new IllegalArgumentException(
          "give a bucket as " + FORM + ", with no credentials in it");
    }
    URI endpoint =
        options.containsKey("endpoint") ? checked(URI.create(options.get("endpoint"))) : null;
    String path = CharMatcher.is('/').trimFrom(uri.getPath());
    name = uri.getHost();
    prefix = path.isEmpty() ? "" : path + "/";
    client = Suppliers.memoize(() -> connect(region, endpoint));
  }

  Storage folder(String folder) {
    return new S3Storage(client, name, prefix + folder + "/");
  }

  /** The log has every payment in the clear. */
  private static URI checked(URI endpoint) {
    String host = Strings.nullToEmpty(endpoint.getHost());
    boolean isLocal =
        host.equals("localhost")
            || (InetAddresses.isUriInetAddress(host)
                && InetAddresses.forUriString(host).isLoopbackAddress());
    if (host.isEmpty()
        || !("https".equals(endpoint.getScheme())
            || (isLocal && "http".equals(endpoint.getScheme())))) {
      throw new IllegalArgumentException(
          "a bucket's endpoint must be an https URL, unless it is on loopback");
    }
    return endpoint;
  }

  private static S3Client connect(String region, @Nullable URI endpoint) {
    var builder =
        S3Client.builder()
            .region(Region.of(region))
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            // Not every server takes the SDK's trailing checksums. Each file has gzip's own.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .overrideConfiguration(it -> it.apiCallTimeout(CALL_TIMEOUT));
    return (endpoint == null ? builder : builder.endpointOverride(endpoint).forcePathStyle(true))
        .build();
  }
}
