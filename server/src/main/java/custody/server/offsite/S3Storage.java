package custody.server.offsite;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.offsite.Storage;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * The objects under a prefix of a bucket. A write with {@code If-None-Match: *} creates each once.
 */
record S3Storage(Supplier<S3Client> client, String bucket, String prefix) implements Storage {
  /** The SDK repeats a write whose answer was lost, and then hears that the name is taken. */
  @Override
  public boolean create(String name, ByteString contents) throws IOException {
    RequestBody body = RequestBody.fromByteBuffer(contents.asReadOnlyByteBuffer());
    return unless(
            HTTP_PRECON_FAILED,
            s3 -> s3.putObject(it -> it.bucket(bucket).key(prefix + name).ifNoneMatch("*"), body))
        != null;
  }

  @Override
  public boolean exists(String name) throws IOException {
    return unless(HTTP_NOT_FOUND, s3 -> s3.headObject(it -> it.bucket(bucket).key(prefix + name)))
        != null;
  }

  @Override
  public @Nullable ByteString read(String name) throws IOException {
    var object =
        unless(
            HTTP_NOT_FOUND, s3 -> s3.getObjectAsBytes(it -> it.bucket(bucket).key(prefix + name)));
    return object == null ? null : UnsafeByteOperations.unsafeWrap(object.asByteArrayUnsafe());
  }

  @Override
  public List<String> list(String folder) throws IOException {
    List<String> names = unless(HTTP_NOT_FOUND, s3 -> namesAfter(prefix + folder + "/", s3));
    return names == null ? List.of() : names;
  }

  private List<String> namesAfter(String start, S3Client s3) {
    return s3.listObjectsV2Paginator(it -> it.bucket(bucket).prefix(start).delimiter("/")).stream()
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
        unless(HTTP_NOT_FOUND, s3 -> s3.deleteObject(it -> it.bucket(bucket).key(prefix + name)));
  }

  /** Returns null if the server answers with this status. */
  private <T> @Nullable T unless(int status, Function<S3Client, T> call) throws IOException {
    try {
      return call.apply(client.get());
    } catch (SdkException e) {
      if (e instanceof S3Exception answer && answer.statusCode() == status) {
        return null;
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }
}
