package io.varve.objects;

import io.varve.base.VarveException;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Objects in an S3 bucket. The SDK retries throttling, server errors and broken connections. */
final class S3ObjectStore implements ObjectStore {
  /** Larger files go up in parts, so that a retry repeats little. S3 wants 5 MiB at least. */
  static final long PART_BYTES = 16 << 20;

  private static final int COPY_BYTES = 64 << 10;
  private static final int MAX_PARTS = 10_000;
  private static final int MAX_CONNECTIONS = 512;
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(20);

  private static final String BINARY = "application/octet-stream";

  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int SERVICE_UNAVAILABLE = 503;

  private final S3Client s3;
  private final String bucket;
  private final String prefix;
  private final S3Creator creator;
  private final S3Deadlines deadlines;
  private final ReadErrors readErrors = new ReadErrors(this, S3ObjectStore::isOfLoad);

  private interface Call<T> {
    T run(String name) throws IOException;
  }

  private interface Sink<T> {
    T take(InputStream in) throws IOException;
  }

  S3ObjectStore(S3Location location, AwsCredentialsProvider credentials) {
    this(location, credentials, S3Deadlines.USUAL);
  }

  S3ObjectStore(S3Location location, AwsCredentialsProvider credentials, S3Deadlines deadlines) {
    this.deadlines = deadlines;
    s3 = client(location, credentials);
    bucket = location.bucket();
    prefix = location.prefix();
    creator = new S3Creator(s3, bucket, prefix, deadlines);
  }

  static S3Client client(S3Location location, AwsCredentialsProvider credentials) {
    S3ClientBuilder builder =
        S3Client.builder()
            .credentialsProvider(credentials)
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTIONS)
                    .socketTimeout(SILENCE_LIMIT))
            .overrideConfiguration(settings -> settings.retryStrategy(RetryMode.STANDARD))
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

  @Override
  public void put(String key, byte[] contents) {
    call("put", key, name -> putWhole(name, RequestBody.fromBytes(contents)));
  }

  @Override
  public void put(String key, FileChannel file) {
    call(
        "put",
        key,
        name ->
            file.size() <= PART_BYTES
                ? putWhole(name, slice(file, 0, file.size()))
                : putInParts(name, file, file.size()));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] contents) {
    return call("put", key, name -> creator.create(name, contents));
  }

  @Override
  public byte[] get(String key) {
    return read(
        key,
        name ->
            deadlines
                .send(
                    0,
                    limit ->
                        s3.getObjectAsBytes(
                            r -> r.bucket(bucket).key(name).overrideConfiguration(limit)))
                .asByteArrayUnsafe());
  }

  @Override
  public byte[] get(String key, long offset, int length) {
    return range(
        key,
        offset,
        length,
        in -> {
          byte[] bytes = new byte[length];
          new DataInputStream(in).readFully(bytes);
          return bytes;
        });
  }

  @Override
  public void download(String key, long offset, long length, Path target) {
    range(key, offset, length, in -> save(in, key, target))
        .ifPresent(failure -> {
          throw failure;
        });
  }

  /** Returns the local disk's failure, which thrown here would pass for one of the storage. */
  private static Optional<VarveException> save(InputStream in, String key, Path target)
      throws IOException {
    byte[] buffer = new byte[COPY_BYTES];
    boolean reading = false;
    try (OutputStream out = Files.newOutputStream(target)) {
      for (int length = buffer.length; length > 0; ) {
        reading = true;
        length = in.readNBytes(buffer, 0, buffer.length);
        reading = false;
        out.write(buffer, 0, length);
      }
      return Optional.empty();
    } catch (IOException e) {
      if (reading || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      return Optional.of(Keys.cannotSave(key, target, e));
    }
  }

  /** Amazon lists in key order, but not every server or kind of bucket does. */
  @Override
  public List<ObjectInfo> list(String start) {
    try {
      return deadlines
          .send(
              0,
              limit ->
                  s3
                      .listObjectsV2Paginator(
                          r -> r.bucket(bucket).prefix(prefix + start).overrideConfiguration(limit))
                      .contents()
                      .stream()
                      .toList())
          .stream()
          .filter(object -> !object.key().endsWith("/"))
          .map(o -> new ObjectInfo(o.key().substring(prefix.length()), o.size(), o.lastModified()))
          .sorted(Comparator.comparing(ObjectInfo::key))
          .toList();
    } catch (SdkException e) {
      throw Keys.failed("list", start, e);
    }
  }

  /** S3 Express does not. */
  @Override
  public boolean listsPartsOfFolders() {
    return !bucket.endsWith("--x-s3");
  }

  @Override
  public void delete(String key) {
    call(
        "delete",
        key,
        name ->
            deadlines.send(
                0,
                limit ->
                    s3.deleteObject(r -> r.bucket(bucket).key(name).overrideConfiguration(limit))));
  }

  @Override
  public List<Unfinished> unfinished(String start) {
    try {
      return deadlines.send(
          0,
          limit ->
              s3
                  .listMultipartUploadsPaginator(
                      r -> r.bucket(bucket).prefix(prefix + start).overrideConfiguration(limit))
                  .uploads()
                  .stream()
                  .map(each ->
                      new Unfinished(
                          each.key().substring(prefix.length()), each.uploadId(), each.initiated()))
                  .toList());
    } catch (SdkException e) {
      throw Keys.failed("use s3:ListBucketMultipartUploads on", start, e);
    }
  }

  @Override
  public void abort(Unfinished upload) {
    var request =
        AbortMultipartUploadRequest.builder()
            .bucket(bucket)
            .key(prefix + upload.key())
            .uploadId(upload.id());
    try {
      deadlines.send(
          0, limit -> s3.abortMultipartUpload(request.overrideConfiguration(limit).build()));
    } catch (NoSuchUploadException _) {
      // It has ended meanwhile.
    } catch (SdkException e) {
      throw Keys.failed("use s3:AbortMultipartUpload on", upload.key(), e);
    }
  }

  private <T> T range(String key, long offset, long length, Sink<T> sink) {
    return read(
        key,
        name -> {
          if (length > 0) {
            return fetch(key, name, offset, length, sink);
          }
          // HTTP has no way to ask for an empty range.
          if (deadlines
                  .send(
                      0,
                      limit ->
                          s3.headObject(
                              r -> r.bucket(bucket).key(name).overrideConfiguration(limit)))
                  .contentLength()
              < offset) {
            throw Keys.tooShort(key, offset, length);
          }
          return sink.take(InputStream.nullInputStream());
        });
  }

  /** S3 cuts a range short at the object's end, and refuses only one that starts beyond it. */
  private <T> T fetch(String key, String name, long offset, long length, Sink<T> sink) {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    var request = GetObjectRequest.builder().bucket(bucket).key(name).range(range);
    try {
      T whole =
          deadlines.send(
              length,
              limit ->
                  s3.getObject(
                      request.overrideConfiguration(limit).build(),
                      (response, in) -> {
                        try {
                          return response.contentLength() == length ? sink.take(in) : null;
                        } catch (IOException e) {
                          throw RetryableException.create(e.toString(), e);
                        }
                      }));
      if (whole != null) {
        return whole;
      }
    } catch (S3Exception e) {
      if (e.statusCode() != RANGE_NOT_SATISFIABLE) {
        throw e;
      }
    }
    throw Keys.tooShort(key, offset, length);
  }

  private Object putWhole(String name, RequestBody body) {
    return deadlines.send(
        body.optionalContentLength().orElseThrow(),
        limit -> s3.putObject(r -> r.bucket(bucket).key(name).overrideConfiguration(limit), body));
  }

  private Object putInParts(String name, FileChannel file, long size) throws IOException {
    long partBytes = Math.max(PART_BYTES, Math.ceilDiv(size, MAX_PARTS));
    String upload =
        deadlines
            .send(
                0,
                limit ->
                    s3.createMultipartUpload(
                        r -> r.bucket(bucket).key(name).overrideConfiguration(limit)))
            .uploadId();
    try {
      List<CompletedPart> parts = new ArrayList<>();
      for (long offset = 0; offset < size; offset += partBytes) {
        int number = parts.size() + 1;
        RequestBody body = slice(file, offset, Math.min(partBytes, size - offset));
        var part =
            UploadPartRequest.builder()
                .bucket(bucket)
                .key(name)
                .uploadId(upload)
                .partNumber(number);
        String tag =
            deadlines
                .send(
                    partBytes,
                    limit -> s3.uploadPart(part.overrideConfiguration(limit).build(), body))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
      }
      return s3.completeMultipartUpload(r ->
          r.bucket(bucket).key(name).uploadId(upload).multipartUpload(all -> all.parts(parts)));
    } catch (RuntimeException | IOException failure) {
      try {
        s3.abortMultipartUpload(r -> r.bucket(bucket).key(name).uploadId(upload));
      } catch (SdkException alsoFailed) {
        failure.addSuppressed(alsoFailed);
      }
      throw failure;
    }
  }

  /** Read whole, because the SDK reads a part again to sign it and for each retry. */
  private static RequestBody slice(FileChannel file, long offset, long length) throws IOException {
    byte[] part =
        Channels.newInputStream(file.position(offset)).readNBytes(Math.toIntExact(length));
    return RequestBody.fromContentProvider(() -> new ByteArrayInputStream(part), length, BINARY);
  }

  private <T> T read(String key, Call<T> call) {
    return readErrors.judge(key, () -> call("get", key, call));
  }

  /**
   * Amazon limits the rate of each prefix by itself, and a large read is slow before a small one.
   */
  private static boolean isOfLoad(Throwable failure) {
    return failure instanceof ApiCallTimeoutException
        || failure instanceof AbortedException
        || (failure instanceof S3Exception refusal
            && (refusal.isThrottlingException() || refusal.statusCode() == SERVICE_UNAVAILABLE))
        || failure instanceof InterruptedIOException
        || (failure.getCause() != null && isOfLoad(failure.getCause()));
  }

  private <T> T call(String action, String key, Call<T> call) {
    try {
      return call.run(prefix + Keys.checked(key));
    } catch (NoSuchKeyException e) {
      throw Keys.missing(key);
    } catch (SdkException | IOException | UncheckedIOException e) {
      throw Keys.failed(action, key, e);
    }
  }
}
