package io.varve.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.sun.net.httpserver.HttpExchange;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.net.URLDecoder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of S3's protocol that Varve uses, on a folder. It checks no signature, and syncs
 * nothing.
 */
final class S3Bucket {
  static final String NAME = "varve";

  private static final int PAGE = 1000;
  private static final int WRITE_BYTES = 64 << 10;
  private static final String USER_HEADER = "x-amz-meta-";

  /** The cluster's storage only needs to see that a reply has one. */
  private static final String TAG = "\"rig\"";

  private record Stored(
      long size,
      Instant modified,
      Map<String, List<String>> userHeaders,
      @Nullable VirtualObject virtual) {}

  private record Upload(String key, Instant begun, NavigableMap<Integer, Path> parts) {}

  /** An object's bytes, which stay readable even if it is deleted. */
  interface Contents extends Closeable {
    void send(long offset, long length, WritableByteChannel out) throws IOException;
  }

  private record InFile(FileChannel file) implements Contents {
    @Override
    public void send(long offset, long length, WritableByteChannel out) throws IOException {
      for (long sent = 0; sent < length; ) {
        sent += file.transferTo(offset + sent, length - sent, out);
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  private record InMemory(VirtualObject object) implements Contents {
    @Override
    public void send(long offset, long length, WritableByteChannel out) throws IOException {
      long start = 0;
      for (MemorySegment piece : object.pieces()) {
        long from = Math.clamp(offset - start, 0, piece.byteSize());
        long to = Math.clamp(offset + length - start, 0, piece.byteSize());
        out.write(piece.asSlice(from, to - from).asByteBuffer());
        start += piece.byteSize();
      }
    }

    @Override
    public void close() {}
  }

  /** A status with text, or with a range of an object. */
  record Reply(int status, String text, @Nullable Contents file, long offset, long length)
      implements Closeable {
    static Reply of(int status, String text) {
      return new Reply(status, text, null, 0, text.getBytes(UTF_8).length);
    }

    static Reply error(int status, String code) {
      return of(status, "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>");
    }

    void sendTo(HttpExchange exchange) throws IOException {
      if (length == 0 || exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(status, -1);
        return;
      }
      exchange.sendResponseHeaders(status, length);
      exchange.getResponseBody().write(text.getBytes(UTF_8));
      if (file != null) {
        // The channel would make a system call for each 8 KiB.
        var body =
            new BufferedOutputStream(
                exchange.getResponseBody(), (int) Math.min(length, WRITE_BYTES));
        file.send(offset, length, Channels.newChannel(body));
        body.flush();
      }
    }

    @Override
    public void close() throws IOException {
      if (file != null) {
        file.close();
      }
    }
  }

  private final Path folder;
  private final Path drafts;
  private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();
  private final Map<String, Upload> uploads = new ConcurrentHashMap<>();
  private final LoadingCache<String, Object> locks =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build(_ -> new Object());

  S3Bucket(Path folder) throws IOException {
    this.folder = folder;
    drafts = Files.createDirectories(folder.resolve(".uploads"));
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file :
          files.filter(Files::isRegularFile).filter(it -> !it.startsWith(drafts)).toList()) {
        objects.put(
            folder.relativize(file).toString(),
            new Stored(
                Files.size(file), Files.getLastModifiedTime(file).toInstant(), Map.of(), null));
      }
    }
  }

  /** Over plain HTTP the SDK sends chunks, each after a line with its length and signature. */
  static byte[] bodyOf(HttpExchange exchange) throws IOException {
    InputStream in = exchange.getRequestBody();
    String decodedLength = exchange.getRequestHeaders().getFirst("x-amz-decoded-content-length");
    if (decodedLength == null) {
      return in.readAllBytes();
    }
    byte[] chunks = in.readAllBytes();
    byte[] body = new byte[Integer.parseInt(decodedLength)];
    for (int at = 0, filled = 0; filled < body.length; ) {
      int length = 0;
      for (; chunks[at] != ';' && chunks[at] != '\r'; at++) {
        length = 16 * length + Character.digit(chunks[at], 16);
      }
      while (chunks[at] != '\n') {
        at++;
      }
      System.arraycopy(chunks, at + 1, body, filled, length);
      filled += length;
      at += 1 + length + "\r\n".length();
    }
    return body;
  }

  Reply handle(HttpExchange exchange, String key, byte[] body) throws IOException {
    Map<String, String> query = queryOf(exchange);
    String upload = query.get("uploadId");
    exchange.getResponseHeaders().set("ETag", TAG);
    if (key.isEmpty() && query.containsKey("uploads")) {
      return listUploads(query.getOrDefault("prefix", ""));
    } else if (key.isEmpty()) {
      return list(query.getOrDefault("prefix", ""), query.get("continuation-token"));
    } else if (!folder.resolve(key).normalize().startsWith(folder)) {
      return Reply.error(400, "InvalidArgument");
    } else if (upload != null) {
      return continueUpload(exchange, key, upload, query.getOrDefault("partNumber", ""), body);
    }
    return switch (exchange.getRequestMethod()) {
      case "PUT" -> publish(exchange, key, Files.write(draft(), body));
      case "POST" -> beginUpload(key);
      case "DELETE" -> delete(key);
      default -> get(exchange, key);
    };
  }

  void add(String key, VirtualObject object) {
    objects.put(key, new Stored(object.size(), Instant.now(), Map.of(), object));
  }

  private Path draft() {
    return drafts.resolve(UUID.randomUUID().toString());
  }

  private Reply publish(HttpExchange exchange, String key, Path draft) throws IOException {
    Map<String, List<String>> headers = new HashMap<>(exchange.getRequestHeaders());
    headers
        .keySet()
        .removeIf(name -> !name.regionMatches(true, 0, USER_HEADER, 0, USER_HEADER.length()));
    Stored stored = new Stored(Files.size(draft), Instant.now(), Map.copyOf(headers), null);
    Path file = folder.resolve(key);
    Files.createDirectories(file.resolveSibling(""));
    synchronized (lockOf(key)) {
      if (exchange.getRequestHeaders().containsKey("If-None-Match") && objects.containsKey(key)) {
        Files.delete(draft);
        return Reply.error(412, "PreconditionFailed");
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      objects.put(key, stored);
    }
    return Reply.of(200, "");
  }

  /**
   * Keeps an object and its file in step. No request waits for the disk on another key's account.
   */
  private Object lockOf(String key) {
    return locks.get(key);
  }

  private Reply delete(String key) throws IOException {
    synchronized (lockOf(key)) {
      Stored stored = objects.remove(key);
      if (stored != null && stored.virtual() == null) {
        Files.delete(folder.resolve(key));
      }
    }
    return Reply.of(204, "");
  }

  private Reply get(HttpExchange exchange, String key) throws IOException {
    Stored stored;
    Contents file;
    synchronized (lockOf(key)) {
      stored = objects.get(key);
      if (stored == null) {
        return Reply.error(404, "NoSuchKey");
      }
      file =
          stored.virtual() != null
              ? new InMemory(stored.virtual())
              : new InFile(FileChannel.open(folder.resolve(key)));
    }
    exchange.getResponseHeaders().putAll(stored.userHeaders());
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (range == null) {
      exchange.getResponseHeaders().set("Content-Length", String.valueOf(stored.size()));
      return new Reply(200, "", file, 0, stored.size());
    }
    String[] ends = range.substring("bytes=".length()).split("-", 2);
    long first = Long.parseLong(ends[0]);
    if (first >= stored.size()) {
      file.close();
      return Reply.error(416, "InvalidRange");
    }
    long last = Math.min(Long.parseLong(ends[1]), stored.size() - 1);
    exchange
        .getResponseHeaders()
        .set("Content-Range", "bytes " + first + "-" + last + "/" + stored.size());
    return new Reply(206, "", file, first, last + 1 - first);
  }

  /** Varve's keys hold nothing that XML would need escaped. */
  private Reply list(String prefix, @Nullable String after) {
    var page =
        objects.tailMap(after == null ? prefix : after, after == null).entrySet().stream()
            .takeWhile(entry -> entry.getKey().startsWith(prefix))
            .limit(PAGE)
            .toList();
    StringBuilder xml =
        new StringBuilder(
            "<ListBucketResult><IsTruncated>" + (page.size() == PAGE) + "</IsTruncated>");
    if (page.size() == PAGE) {
      xml.append("<NextContinuationToken>" + page.getLast().getKey() + "</NextContinuationToken>");
    }
    // S3 Express promises no order.
    for (var entry : page.reversed()) {
      xml.append(
          "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified></Contents>"
              .formatted(entry.getKey(), entry.getValue().size(), entry.getValue().modified()));
    }
    return Reply.of(200, xml + "</ListBucketResult>");
  }

  private Reply listUploads(String prefix) {
    StringBuilder xml =
        new StringBuilder("<ListMultipartUploadsResult><IsTruncated>false</IsTruncated>");
    uploads.forEach((id, upload) -> {
      if (upload.key.startsWith(prefix)) {
        xml.append(
            "<Upload><Key>%s</Key><UploadId>%s</UploadId><Initiated>%s</Initiated></Upload>"
                .formatted(upload.key, id, upload.begun));
      }
    });
    return Reply.of(200, xml + "</ListMultipartUploadsResult>");
  }

  private Reply beginUpload(String key) {
    String id = UUID.randomUUID().toString();
    uploads.put(id, new Upload(key, Instant.now(), new ConcurrentSkipListMap<>()));
    return Reply.of(
        200,
        "<InitiateMultipartUploadResult><UploadId>"
            + id
            + "</UploadId></InitiateMultipartUploadResult>");
  }

  private Reply continueUpload(
      HttpExchange exchange, String key, String id, String part, byte[] body) throws IOException {
    String verb = exchange.getRequestMethod();
    Upload upload = verb.equals("PUT") ? uploads.get(id) : uploads.remove(id);
    if (upload == null) {
      return Reply.error(404, "NoSuchUpload");
    } else if (verb.equals("PUT")) {
      upload.parts.put(Integer.parseInt(part), Files.write(draft(), body));
      return Reply.of(200, "");
    }
    Path whole = draft();
    try (OutputStream out = Files.newOutputStream(whole)) {
      for (Path piece : upload.parts.values()) {
        Files.copy(piece, out);
        Files.delete(piece);
      }
    }
    if (verb.equals("DELETE")) {
      Files.delete(whole);
      return Reply.of(204, "");
    }
    publish(exchange, key, whole);
    return Reply.of(200, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>");
  }

  static Map<String, String> queryOf(HttpExchange exchange) {
    Map<String, String> query = new HashMap<>();
    for (String pair :
        Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      query.put(parts[0], parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8));
    }
    return query;
  }
}
