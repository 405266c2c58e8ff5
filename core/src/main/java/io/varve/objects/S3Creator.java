package io.varve.objects;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Creates objects in a bucket only where there are none, which elections rest on. */
final class S3Creator {
  private static final int MAX_CONFLICT_RETRIES = 3;
  private static final String CREATOR = "varve-creator";
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;

  private final S3Client s3;
  private final String bucket;
  private final String prefix;
  private final S3Deadlines deadlines;
  private volatile boolean serverRefusesOverwrites;

  S3Creator(S3Client s3, String bucket, String prefix, S3Deadlines deadlines) {
    this.deadlines = deadlines;
    this.s3 = s3;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  /** Whether this call created the object. */
  boolean create(String name, byte[] contents) {
    if (!serverRefusesOverwrites) {
      probe();
      serverRefusesOverwrites = true;
    }
    return put(name, contents);
  }

  /** Some servers accept the condition and ignore it. On those, every candidate would win. */
  private void probe() {
    String name = prefix + "probe/" + UUID.randomUUID();
    boolean overwritten = put(name, new byte[] {1}) && put(name, new byte[] {2});
    deadlines.send(
        0, limit -> s3.deleteObject(r -> r.bucket(bucket).key(name).overrideConfiguration(limit)));
    if (overwritten) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "This S3 server ignores If-None-Match, without which metadata is not safe");
    }
  }

  private boolean put(String name, byte[] contents) {
    String us = UUID.randomUUID().toString();
    AtomicInteger sent = new AtomicInteger();
    for (int conflicts = 0; ; conflicts++) {
      try {
        deadlines.send(
            contents.length,
            limit -> {
              sent.incrementAndGet();
              return s3.putObject(
                  r ->
                      r.bucket(bucket)
                          .key(name)
                          .ifNoneMatch("*")
                          .metadata(Map.of(CREATOR, us))
                          .overrideConfiguration(limit),
                  RequestBody.fromBytes(contents));
            });
        return true;
      } catch (S3Exception e) {
        if (e.statusCode() == PRECONDITION_FAILED) {
          // If a reply was lost, the object in the way may be our own earlier attempt's.
          boolean retried = sent.get() > 1 || !Objects.equals(e.numAttempts(), 1);
          return retried && us.equalsIgnoreCase(creatorOf(name));
        }
        if (e.statusCode() != CONFLICT || conflicts == MAX_CONFLICT_RETRIES) {
          throw e;
        }
      }
    }
  }

  private String creatorOf(String name) {
    return deadlines
        .send(
            0, limit -> s3.headObject(r -> r.bucket(bucket).key(name).overrideConfiguration(limit)))
        .metadata()
        .entrySet()
        .stream()
        .filter(entry -> entry.getKey().equalsIgnoreCase(CREATOR))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse("");
  }
}
