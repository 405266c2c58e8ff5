package io.varve.objects;

import io.varve.base.Clock;
import io.varve.objects.S3Deadlines.Unproven;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.S3Response;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * Every call to an S3 bucket, for the cluster's storage and the lake alike. Each ends in a success
 * that its reply has proved, or in a {@link Failure}.
 *
 * <p>A status of 200 is no proof. S3 sends it before some calls are done, a proxy may send it in
 * S3's place, and the HTTP client takes a reply that is cut among its headers for a whole one.
 */
final class S3Calls {
  private static final int MAX_CONNECTIONS = 512;
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(20);

  /** Joining parts can be slow however small they are. This is worth a minute of its deadline. */
  private static final long LEAST_JOINED_BYTES = 16 << 20;

  private static final int NO_CONTENT = 204;
  private static final int PARTIAL_CONTENT = 206;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** The server's refusal, or no usable reply, after which the call may have taken effect. */
  static final class Failure extends Exception {
    private static final long serialVersionUID = 1;

    final RuntimeException reason;

    private Failure(RuntimeException reason) {
      super(reason.getMessage(), reason);
      this.reason = reason;
    }

    /** Of the refusal, or else 0. */
    int status() {
      return reason instanceof S3Exception refusal ? refusal.statusCode() : 0;
    }

    boolean isMissingObject() {
      return reason instanceof NoSuchKeyException;
    }
  }

  /** It may be called again, if the reply that it read was cut or proved nothing. */
  interface Sink<T> {
    T take(InputStream in) throws IOException;
  }

  /**
   * @param taken empty if the object ends before the range does
   */
  private record Range<T>(GetObjectResponse reply, Optional<T> taken) {}

  private final S3Client s3;
  private final S3Ranges ranges;
  private final String bucket;
  private final S3Deadlines deadlines;
  private final S3Backoff backoff;
  private final TransferPace uploads = new TransferPace();
  private final TransferPace downloads = new TransferPace();

  /** For the lake. */
  S3Calls(S3Location location, AwsCredentialsProvider credentials, S3Deadlines deadlines) {
    this(location, credentials, deadlines, S3Backoff.Patience.LAKE);
  }

  S3Calls(
      S3Location location,
      AwsCredentialsProvider credentials,
      S3Deadlines deadlines,
      S3Backoff.Patience patience) {
    ranges = new S3Ranges(credentials, Clock.SYSTEM);
    s3 = client(location, credentials, ranges);
    bucket = location.bucket();
    this.deadlines = deadlines;
    backoff = new S3Backoff(bucket, patience);
  }

  /** It retries server errors and broken connections. */
  static S3Client client(
      S3Location location, AwsCredentialsProvider credentials, ExecutionInterceptor... watchers) {
    S3ClientBuilder builder =
        S3Client.builder()
            .credentialsProvider(credentials)
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTIONS)
                    .socketTimeout(SILENCE_LIMIT))
            .overrideConfiguration(settings ->
                settings
                    .retryStrategy(RetryMode.STANDARD)
                    .executionInterceptors(List.of(watchers))
                    .addExecutionInterceptor(new S3WholeReplies()))
            // Asking leave to send a body takes a round trip of its own.
            .serviceConfiguration(settings -> settings.expectContinueEnabled(false))
            // Other servers refuse the SDK's trailing checksums, and our files carry their own.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    if (location.endpoint() != null) {
      builder.endpointOverride(location.endpoint()).forcePathStyle(true).region(Region.US_EAST_1);
    }
    if (location.region() != null) {
      builder.region(Region.of(location.region()));
    }
    try {
      return builder.build();
    } catch (SdkException e) {
      throw Keys.failed("open", "s3://" + location.bucket(), e);
    }
  }

  /** S3 Express does not. */
  boolean listsPartsOfFolders() {
    return !bucket.endsWith("--x-s3");
  }

  String bucket() {
    return bucket;
  }

  /**
   * @param options called once each time that the request is handed to the SDK
   */
  PutObjectResponse put(String key, byte[] contents, Consumer<PutObjectRequest.Builder> options)
      throws Failure {
    var request = PutObjectRequest.builder().bucket(bucket).key(key);
    return upload(
        contents.length,
        limit -> {
          options.accept(request);
          var reply = s3.putObject(request.overrideConfiguration(limit).build(), bodyOf(contents));
          requireTag(reply.eTag(), key, contents.length, limit);
          return reply;
        });
  }

  ResponseBytes<GetObjectResponse> get(String key) throws Failure {
    var request = GetObjectRequest.builder().bucket(bucket).key(key);
    return send(
        0,
        limit -> {
          var object = s3.getObjectAsBytes(request.overrideConfiguration(limit).build());
          int size = object.asByteArrayUnsafe().length;
          require(size > 0 || object.response().contentLength() != null, "has no length");
          requireTag(object.response().eTag(), key, size, limit);
          return object;
        });
  }

  /**
   * Reads one byte or more. The result is empty if the object ends too soon.
   *
   * @param tag of the version to read, or null for any
   */
  <T> Optional<T> read(String key, @Nullable String tag, long offset, long length, Sink<T> sink)
      throws Failure {
    return range(key, tag, offset, length, sink).flatMap(Range::taken);
  }

  /** One try at a range, on no thread of its own. If it fails, {@link #read} will tell why. */
  CompletableFuture<byte[]> tryRead(String key, long offset, int length) {
    return ranges
        .tryRead(key, offset, length, deadlines.limitOf(1, length))
        .thenApply(bytes -> {
          backoff.noteServed();
          return bytes;
        });
  }

  static Sink<byte[]> toArray(int length) {
    return in -> {
      byte[] bytes = new byte[length];
      new DataInputStream(in).readFully(bytes);
      return bytes;
    };
  }

  /**
   * An object's size and tag, unless it is empty. It reads a byte, since only a body shows that the
   * headers came whole.
   */
  Optional<S3Object> describe(String key) throws Failure {
    Optional<GetObjectResponse> first =
        range(key, null, 0, 1, toArray(1)).filter(it -> it.taken().isPresent()).map(Range::reply);
    try {
      return first.map(it -> S3Object.builder().key(key).size(sizeOf(it)).eTag(it.eTag()).build());
    } catch (Unproven | NumberFormatException unsaid) {
      throw new Failure(unsaid);
    }
  }

  private static long sizeOf(GetObjectResponse reply) {
    if (statusOf(reply) != PARTIAL_CONTENT) {
      return reply.contentLength();
    }
    require(reply.contentRange() != null, "has no Content-Range");
    return Long.parseLong(reply.contentRange().replaceFirst(".*/", ""));
  }

  /** S3 cuts a range short at the object's end, and refuses only one that starts beyond it. */
  private <T> Optional<Range<T>> range(
      String key, @Nullable String tag, long offset, long length, Sink<T> sink) throws Failure {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    var request = GetObjectRequest.builder().bucket(bucket).key(key).ifMatch(tag).range(range);
    try {
      return download(
          length,
          limit -> {
            Range<T> got =
                s3.getObject(
                    request.overrideConfiguration(limit).build(),
                    (reply, in) -> new Range<>(reply, take(reply, in, offset, length, sink)));
            if (statusOf(got.reply()) != PARTIAL_CONTENT) {
              requireTag(got.reply().eTag(), key, got.reply().contentLength(), limit);
            }
            return Optional.of(got);
          });
    } catch (Failure failure) {
      if (failure.status() == RANGE_NOT_SATISFIABLE) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private static <T> Optional<T> take(
      GetObjectResponse reply, InputStream in, long offset, long length, Sink<T> sink) {
    long start = statusOf(reply) == PARTIAL_CONTENT ? offset : 0;
    Long sent = reply.contentLength();
    try {
      if (sent != null && start == offset && sent == length) {
        return Optional.of(sink.take(in));
      }
      // A length that was cut among its digits has no body behind it.
      if (sent != null
          && start + sent < offset + length
          && in.transferTo(OutputStream.nullOutputStream()) == sent) {
        return Optional.empty();
      }
    } catch (IOException cut) {
      throw RetryableException.create(cut.toString(), cut);
    }
    throw RetryableException.create("The reply is not the range that was asked for");
  }

  /** Reads whole pages until they hold so many objects. Markers of folders are left out. */
  List<S3Object> list(String prefix, int most) throws Failure {
    List<S3Object> objects = new ArrayList<>();
    var request = ListObjectsV2Request.builder().bucket(bucket).prefix(prefix);
    for (boolean more = true; more && objects.size() < most; ) {
      var page = send(0, limit -> s3.listObjectsV2(request.overrideConfiguration(limit).build()));
      page.contents().stream().filter(it -> !it.key().endsWith("/")).forEach(objects::add);
      more = goesOn(page.isTruncated(), page.nextContinuationToken());
      request.continuationToken(page.nextContinuationToken());
    }
    return objects;
  }

  List<MultipartUpload> uploads(String prefix) throws Failure {
    List<MultipartUpload> uploads = new ArrayList<>();
    var request = ListMultipartUploadsRequest.builder().bucket(bucket).prefix(prefix);
    for (boolean more = true; more; ) {
      var page =
          send(0, limit -> s3.listMultipartUploads(request.overrideConfiguration(limit).build()));
      page.uploads().stream().filter(it -> it.key().startsWith(prefix)).forEach(uploads::add);
      String key = page.nextKeyMarker();
      more = goesOn(page.isTruncated(), key != null ? key : page.nextUploadIdMarker());
      request.keyMarker(key).uploadIdMarker(page.nextUploadIdMarker());
    }
    return uploads;
  }

  private static boolean goesOn(@Nullable Boolean truncated, @Nullable String next) throws Failure {
    boolean more = Boolean.TRUE.equals(truncated);
    if (more && next == null) {
      throw new Failure(new Unproven("does not say where its listing goes on"));
    }
    return more;
  }

  void delete(String key) throws Failure {
    deleteIf(key, () -> true);
  }

  void deleteIf(String key, BooleanSupplier stillWanted) throws Failure {
    var request = DeleteObjectRequest.builder().bucket(bucket).key(key);
    send(
        0,
        limit -> {
          if (!stillWanted.getAsBoolean()) {
            return false;
          }
          var reply = s3.deleteObject(request.overrideConfiguration(limit).build());
          require(
              statusOf(reply) == NO_CONTENT || listed(key, limit).isEmpty(),
              "is a 200, but the object is still there");
          return true;
        });
  }

  /** Returns the upload's id. */
  String beginUpload(String key) throws Failure {
    var request = CreateMultipartUploadRequest.builder().bucket(bucket).key(key);
    return send(0, limit -> s3.createMultipartUpload(request.overrideConfiguration(limit).build()))
        .uploadId();
  }

  /** Returns the part's tag. */
  String uploadPart(String key, String upload, int number, byte[] contents) throws Failure {
    var request =
        UploadPartRequest.builder().bucket(bucket).key(key).uploadId(upload).partNumber(number);
    return upload(
        contents.length,
        limit -> {
          var reply = s3.uploadPart(request.overrideConfiguration(limit).build(), bodyOf(contents));
          require(reply.eTag() != null, "has no ETag");
          return reply.eTag();
        });
  }

  /**
   * @param tags of its parts, in order
   * @param bytes its size, or 0 if that is not known
   */
  void endUpload(String key, String upload, List<String> tags, long bytes) throws Failure {
    List<CompletedPart> parts = new ArrayList<>();
    for (String tag : tags) {
      parts.add(CompletedPart.builder().partNumber(parts.size() + 1).eTag(tag).build());
    }
    var request =
        CompleteMultipartUploadRequest.builder()
            .bucket(bucket)
            .key(key)
            .uploadId(upload)
            .multipartUpload(all -> all.parts(parts));
    send(
        Math.max(bytes, LEAST_JOINED_BYTES),
        limit -> s3.completeMultipartUpload(request.overrideConfiguration(limit).build()));
  }

  /** It may have ended already. */
  void abortUpload(String key, String upload) throws Failure {
    var request = AbortMultipartUploadRequest.builder().bucket(bucket).key(key).uploadId(upload);
    send(
        0,
        limit -> {
          try {
            var reply = s3.abortMultipartUpload(request.overrideConfiguration(limit).build());
            // A server that says 200 and means it finds no such upload the next time.
            require(statusOf(reply) == NO_CONTENT, "is not a 204");
            return reply;
          } catch (NoSuchUploadException gone) {
            return gone;
          }
        });
  }

  /** A reply may lack an object's tag only if the server lists that very object without one. */
  private void requireTag(
      @Nullable String tag, String key, long size, AwsRequestOverrideConfiguration limit) {
    require(
        tag != null
            || listed(key, limit).filter(it -> it.eTag() == null && it.size() == size).isPresent(),
        "has no ETag");
  }

  private Optional<S3Object> listed(String key, AwsRequestOverrideConfiguration limit) {
    var page = s3.listObjectsV2(r -> r.bucket(bucket).prefix(key).overrideConfiguration(limit));
    return page.contents().stream().filter(object -> object.key().equals(key)).findAny();
  }

  private static void require(boolean proof, String otherwise) {
    if (!proof) {
      throw new Unproven(otherwise);
    }
  }

  private static int statusOf(S3Response reply) {
    return reply.sdkHttpResponse().statusCode();
  }

  /** The SDK reads it again to sign it, and for each retry. */
  private static RequestBody bodyOf(byte[] contents) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(contents), contents.length, "application/octet-stream");
  }

  private <T> T send(long bytes, Function<AwsRequestOverrideConfiguration, T> request)
      throws Failure {
    return call(() -> deadlines.send(bytes, request));
  }

  private <T> T upload(long bytes, Function<AwsRequestOverrideConfiguration, T> request)
      throws Failure {
    return call(() -> deadlines.transfer(bytes, uploads, request));
  }

  private <T> T download(long bytes, Function<AwsRequestOverrideConfiguration, T> request)
      throws Failure {
    return call(() -> deadlines.transfer(bytes, downloads, request));
  }

  /** The SDK throws more than its own exceptions, such as an {@code UncheckedIOException}. */
  private <T> T call(Supplier<T> tries) throws Failure {
    try {
      return backoff.send(tries);
    } catch (RuntimeException reason) {
      throw new Failure(reason);
    }
  }
}
