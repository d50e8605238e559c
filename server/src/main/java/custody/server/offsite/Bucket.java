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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;

/** A place on S3-compatible storage. The SDK finds the credentials, in its usual places. */
final class Bucket {
  private static final String FORM = "s3://BUCKET[/PREFIX]?region=REGION[&endpoint=URL]";

  /** MinIO closes a connection, unannounced, once it has refused a write. Each costs an attempt. */
  private static final int MOST_ATTEMPTS = 10;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]+");

  private final String name;
  private final String prefix;
  private final Duration patience;

  /** Making one takes most of a second, so that waits for the first call, which is off the loop. */
  private final Supplier<S3Client> client;

  Bucket(String address, Duration patience) {
    this.patience = patience;
    URI uri = URI.create(address);
    Map<String, String> options =
        Splitter.on('&')
            .omitEmptyStrings()
            .withKeyValueSeparator('=')
            .split(Strings.nullToEmpty(uri.getQuery()));
    String region = options.getOrDefault("region", "");
    name = Strings.nullToEmpty(uri.getAuthority());
    if (!NAME.matcher(name).matches()
        || region.isBlank()
        || !Set.of("region", "endpoint").containsAll(options.keySet())) {
      throw new IllegalArgumentException(
          "give a bucket as " + FORM + ", with no credentials in it");
    }
    URI endpoint =
        options.containsKey("endpoint") ? checked(URI.create(options.get("endpoint"))) : null;
    String path = CharMatcher.is('/').trimFrom(uri.getPath());
    prefix = path.isEmpty() ? "" : path + "/";
    client = Suppliers.memoize(() -> connect(region, endpoint));
  }

  Storage folder(String folder) {
    return new S3Storage(client, name, prefix + folder + "/", patience);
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
    var retries =
        AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(MOST_ATTEMPTS)
            .backoffStrategy(
                BackoffStrategy.exponentialDelay(Duration.ofMillis(5), Duration.ofMillis(200)))
            .circuitBreakerEnabled(false)
            .build();
    var builder =
        S3Client.builder()
            .region(Region.of(region))
            .httpClientBuilder(Apache5HttpClient.builder().expectContinueEnabled(false))
            // Not every server takes the SDK's trailing checksums. Each write has its MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .overrideConfiguration(it -> it.retryStrategy(retries));
    return (endpoint == null ? builder : builder.endpointOverride(endpoint).forcePathStyle(true))
        .build();
  }
}
