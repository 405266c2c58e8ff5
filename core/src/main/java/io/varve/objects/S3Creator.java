package io.varve.objects;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.S3Calls.Failure;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Creates objects in a bucket only where there are none, which elections rest on. */
final class S3Creator {
  private static final int MAX_CONFLICT_RETRIES = 3;
  private static final String CREATOR = "varve-creator";
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;

  private final S3Calls s3;
  private final String prefix;
  private volatile boolean serverRefusesOverwrites;

  S3Creator(S3Calls s3, String prefix) {
    this.s3 = s3;
    this.prefix = prefix;
  }

  /** Whether this call created the object. */
  boolean create(String name, byte[] contents) throws Failure {
    if (!serverRefusesOverwrites) {
      probe();
      serverRefusesOverwrites = true;
    }
    return put(name, contents);
  }

  /** Some servers accept the condition and ignore it. On those, every candidate would win. */
  private void probe() throws Failure {
    String name = prefix + "probe/" + UUID.randomUUID();
    boolean overwritten = put(name, new byte[] {1}) && put(name, new byte[] {2});
    s3.delete(name);
    if (overwritten) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "This S3 server ignores If-None-Match, without which metadata is not safe");
    }
  }

  private boolean put(String name, byte[] contents) throws Failure {
    String us = UUID.randomUUID().toString();
    AtomicInteger sent = new AtomicInteger();
    for (int conflicts = 0; ; conflicts++) {
      try {
        var reply =
            s3.put(
                name,
                contents,
                request -> {
                  sent.incrementAndGet();
                  request.ifNoneMatch("*").metadata(Map.of(CREATOR, us));
                });
        return reply.eTag() != null || us.equalsIgnoreCase(creatorOf(name));
      } catch (Failure failure) {
        if (!(failure.reason instanceof S3Exception e)) {
          throw failure;
        }
        if (e.statusCode() == PRECONDITION_FAILED) {
          // If a reply was lost, the object in the way may be our own earlier attempt's.
          boolean retried = sent.get() > 1 || !Objects.equals(e.numAttempts(), 1);
          return retried && us.equalsIgnoreCase(creatorOf(name));
        }
        if (e.statusCode() != CONFLICT || conflicts == MAX_CONFLICT_RETRIES) {
          throw failure;
        }
      }
    }
  }

  private String creatorOf(String name) throws Failure {
    return s3.get(name).response().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().equalsIgnoreCase(CREATOR))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse("");
  }
}
