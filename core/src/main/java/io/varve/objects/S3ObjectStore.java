package io.varve.objects;

import io.varve.base.VarveException;
import io.varve.objects.S3Calls.Failure;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/** Objects in an S3 bucket. */
final class S3ObjectStore implements ObjectStore {
  /** Larger files go up in parts, so that a retry repeats little. S3 wants 5 MiB at least. */
  static final long PART_BYTES = 16 << 20;

  private static final int COPY_BYTES = 64 << 10;
  private static final int MAX_PARTS = 10_000;

  private final S3Calls s3;
  private final String prefix;
  private final S3Creator creator;
  private final ReadErrors readErrors = new ReadErrors(this, S3ObjectStore::isOfLoad);

  private interface Call<T> {
    T run(String name) throws IOException, Failure;
  }

  S3ObjectStore(S3Location location, AwsCredentialsProvider credentials) {
    this(location, credentials, S3Deadlines.USUAL);
  }

  S3ObjectStore(S3Location location, AwsCredentialsProvider credentials, S3Deadlines deadlines) {
    this(
        new S3Calls(location, credentials, deadlines, S3Backoff.Patience.OWN_STORAGE),
        location.prefix());
  }

  S3ObjectStore(S3Calls s3, String prefix) {
    this.s3 = s3;
    this.prefix = prefix;
    creator = new S3Creator(s3, prefix);
  }

  @Override
  public void put(String key, byte[] contents) {
    call("put", key, name -> s3.put(name, contents, _ -> {}));
  }

  @Override
  public void put(String key, FileChannel file) {
    call(
        "put",
        key,
        name ->
            file.size() <= PART_BYTES
                ? s3.put(name, slice(file, 0, file.size()), _ -> {})
                : putInParts(name, file, file.size()));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] contents) {
    return call("put", key, name -> creator.create(name, contents));
  }

  @Override
  public byte[] get(String key) {
    return read(key, name -> s3.get(name).asByteArrayUnsafe());
  }

  @Override
  public byte[] get(String key, long offset, int length) {
    return range(key, offset, length, S3Calls.toArray(length));
  }

  @Override
  public long size(String key) {
    return read(key, name -> s3.describe(name).map(object -> object.size()).orElse(0L));
  }

  /** The SDK gets whatever is not a plain success, so it alone repeats and judges failures. */
  @Override
  public CompletableFuture<byte[]> fetch(String key, long offset, int length, Executor blocking) {
    return s3.tryRead(prefix + Keys.checked(key), offset, length)
        .exceptionallyCompose(_ -> ObjectStore.super.fetch(key, offset, length, blocking));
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
      return s3.list(prefix + start, Integer.MAX_VALUE).stream()
          .map(o -> new ObjectInfo(o.key().substring(prefix.length()), o.size(), o.lastModified()))
          .sorted(Comparator.comparing(ObjectInfo::key))
          .toList();
    } catch (Failure e) {
      throw Keys.failed("list", start, e.reason);
    }
  }

  @Override
  public boolean listsPartsOfFolders() {
    return s3.listsPartsOfFolders();
  }

  @Override
  public void delete(String key) {
    try {
      s3.delete(prefix + Keys.checked(key));
    } catch (Failure e) {
      if (!e.isMissingObject()) {
        throw Keys.failed("delete", key, e.reason);
      }
    }
  }

  @Override
  public List<Unfinished> unfinished(String start) {
    try {
      return s3.uploads(prefix + start).stream()
          .map(it ->
              new Unfinished(it.key().substring(prefix.length()), it.uploadId(), it.initiated()))
          .toList();
    } catch (Failure e) {
      throw Keys.failed("use s3:ListBucketMultipartUploads on", start, e.reason);
    }
  }

  @Override
  public void abort(Unfinished upload) {
    try {
      s3.abortUpload(prefix + upload.key(), upload.id());
    } catch (Failure e) {
      throw Keys.failed("use s3:AbortMultipartUpload on", upload.key(), e.reason);
    }
  }

  private <T> T range(String key, long offset, long length, S3Calls.Sink<T> sink) {
    return read(
        key,
        name -> {
          if (length > 0) {
            return s3.read(name, null, offset, length, sink)
                .orElseThrow(() -> Keys.tooShort(key, offset, length));
          }
          // HTTP has no way to ask for an empty range, so this asks for the byte before it.
          if (s3.read(name, null, Math.max(0, offset - 1), 1, S3Calls.toArray(1)).isEmpty()
              && offset > 0) {
            throw Keys.tooShort(key, offset, length);
          }
          return sink.take(InputStream.nullInputStream());
        });
  }

  private Object putInParts(String name, FileChannel file, long size) throws IOException, Failure {
    long partBytes = Math.max(PART_BYTES, Math.ceilDiv(size, MAX_PARTS));
    String upload = s3.beginUpload(name);
    try {
      List<String> tags = new ArrayList<>();
      for (long offset = 0; offset < size; offset += partBytes) {
        byte[] part = slice(file, offset, Math.min(partBytes, size - offset));
        tags.add(s3.uploadPart(name, upload, tags.size() + 1, part));
      }
      s3.endUpload(name, upload, tags, size);
      return upload;
    } catch (RuntimeException | IOException | Failure failure) {
      try {
        s3.abortUpload(name, upload);
      } catch (Failure alsoFailed) {
        failure.addSuppressed(alsoFailed);
      }
      throw failure;
    }
  }

  private static byte[] slice(FileChannel file, long offset, long length) throws IOException {
    byte[] part =
        Channels.newInputStream(file.position(offset)).readNBytes(Math.toIntExact(length));
    if (part.length < length) {
      throw new EOFException("The file has shrunk");
    }
    return part;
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
        || failure instanceof S3Backoff.Shed
        || failure instanceof InterruptedIOException
        || (failure.getCause() != null && isOfLoad(failure.getCause()));
  }

  private <T> T call(String action, String key, Call<T> call) {
    try {
      return call.run(prefix + Keys.checked(key));
    } catch (Failure e) {
      throw e.isMissingObject() ? Keys.missing(key) : Keys.failed(action, key, e.reason);
    } catch (IOException e) {
      throw Keys.failed(action, key, e);
    }
  }
}
