package custody.server.offsite;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import com.google.common.base.CharMatcher;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.offsite.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects under a prefix of a bucket. A write with {@code If-None-Match: *} creates each once.
 *
 * @param patience how long a small call may take before it is made again, on a new connection
 */
record S3Storage(Supplier<S3Client> client, String bucket, String prefix, Duration patience)
    implements Storage {
  /** For the repeat, so that a slow store still works. It is enough for 4 MiB at 1 Mbit/s. */
  private static final Duration LONGEST_CALL = Duration.ofSeconds(60);

  /** An upload gets the patience once more for each so many bytes. */
  private static final int BYTES_PER_PATIENCE = 512 << 10;

  /** Amazon asks for a repeat of a write that has raced with another, which it calls a conflict. */
  private static final int MOST_CONFLICTS = 5;

  /** In each object's metadata, a random token of the call that created it. */
  private static final String WRITER = "custody-writer";

  private interface Call<T> {
    T make(S3Client s3, AwsRequestOverrideConfiguration limit);
  }

  /**
   * A write whose answer was lost is repeated, and then hears that the name is taken. Only the
   * token shows who took it, since two leaders can write the same contents.
   */
  @Override
  public boolean create(String name, ByteString contents) throws IOException {
    String token = UUID.randomUUID().toString();
    if (put(name, contents, token)) {
      return true;
    }
    HeadObjectResponse taken = head(name);
    if (taken == null) {
      throw new IOException(
          "the bucket says both that it has %s, and that it has not".formatted(name));
    }
    // Servers differ in the case of a key.
    return taken.metadata().containsValue(token);
  }

  private boolean put(String name, ByteString contents, String token) throws IOException {
    PutObjectRequest.Builder request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(prefix + name)
            .ifNoneMatch("*")
            .contentMD5(Md5Utils.md5AsBase64(contents.newInput()))
            .metadata(Map.of(WRITER, token));
    var body =
        RequestBody.fromContentProvider(
            contents::newInput, contents.size(), "application/octet-stream");
    Call<PutObjectResponse> put =
        (s3, limit) -> s3.putObject(request.overrideConfiguration(limit).build(), body);
    for (int conflicts = 0; ; conflicts++) {
      try {
        return unless(it -> hasStatus(it, HTTP_PRECON_FAILED), contents.size(), put) != null;
      } catch (IOException e) {
        if (!hasStatus(e.getCause(), HTTP_CONFLICT) || conflicts == MOST_CONFLICTS) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20L << conflicts));
      }
    }
  }

  /** The answer to a HEAD has no error code, so only a GET can say that the object is absent. */
  @Override
  public boolean exists(String name) throws IOException {
    return head(name) != null || read(name) != null;
  }

  private @Nullable HeadObjectResponse head(String name) throws IOException {
    return unless(
        it -> hasStatus(it, HTTP_NOT_FOUND),
        0,
        (s3, limit) ->
            s3.headObject(it -> it.bucket(bucket).key(prefix + name).overrideConfiguration(limit)));
  }

  @Override
  public @Nullable ByteString read(String name) throws IOException {
    var object =
        ifFound((s3, limit) ->
            s3.getObjectAsBytes(
                it -> it.bucket(bucket).key(prefix + name).overrideConfiguration(limit)));
    return object == null ? null : UnsafeByteOperations.unsafeWrap(object.asByteArrayUnsafe());
  }

  @Override
  public List<String> list(String folder) throws IOException {
    List<String> names = ifFound((s3, limit) -> namesAfter(prefix + folder + "/", s3, limit));
    return names == null ? List.of() : names;
  }

  private List<String> namesAfter(
      String start, S3Client s3, AwsRequestOverrideConfiguration limit) {
    return s3
        .listObjectsV2Paginator(
            it -> it.bucket(bucket).prefix(start).delimiter("/").overrideConfiguration(limit))
        .stream()
        .flatMap(page ->
            Stream.concat(
                page.contents().stream().map(S3Object::key),
                page.commonPrefixes().stream().map(CommonPrefix::prefix)))
        .map(key -> CharMatcher.is('/').trimTrailingFrom(key.substring(start.length())))
        .filter(name -> !name.isEmpty())
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    var _ =
        ifFound((s3, limit) ->
            s3.deleteObject(
                it -> it.bucket(bucket).key(prefix + name).overrideConfiguration(limit)));
  }

  /** A gateway with no route also answers 404, and so does a store that lacks the bucket. */
  private <T> @Nullable T ifFound(Call<T> call) throws IOException {
    return unless(NoSuchKeyException.class::isInstance, 0, call);
  }

  /** Returns null if the server gives the expected error. */
  private <T> @Nullable T unless(Predicate<SdkException> isExpected, int sentBytes, Call<T> call)
      throws IOException {
    try {
      try {
        return makeWithin(patience.multipliedBy(1 + sentBytes / BYTES_PER_PATIENCE), call);
      } catch (ApiCallTimeoutException _) {
        return makeWithin(LONGEST_CALL, call);
      }
    } catch (SdkException e) {
      if (isExpected.test(e)) {
        return null;
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  private <T> T makeWithin(Duration limit, Call<T> call) {
    return call.make(
        client.get(), AwsRequestOverrideConfiguration.builder().apiCallTimeout(limit).build());
  }

  private static boolean hasStatus(@Nullable Throwable failure, int status) {
    return failure instanceof S3Exception answer && answer.statusCode() == status;
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }
}
