package io.varve.meta;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does something to each of a month's objects. A slow request holds up no other. */
public final class ManyFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ManyFiles.class);

  /** At 80 MB a second each, this fills 40 Gbit/s. */
  private static final int PARALLEL = 64;

  private static final int REPORT_EVERY = 20_000;

  private ManyFiles() {}

  /** The results in order. The first failure ends it, and is thrown. */
  public static <T, R> List<R> onEach(String done, List<T> files, Function<T, R> work) {
    var results = new AtomicReferenceArray<R>(files.size());
    var next = new AtomicInteger();
    Function<Integer, Integer> worker =
        number -> {
          try {
            for (int i = next.getAndIncrement(); i < files.size(); i = next.getAndIncrement()) {
              results.set(i, work.apply(files.get(i)));
              if ((i + 1) % REPORT_EVERY == 0) {
                LOG.info("{} {} of {} files", done, i + 1, files.size());
              }
            }
            return number;
          } finally {
            next.set(files.size());
          }
        };
    IntStream.range(0, Math.min(PARALLEL, files.size()))
        .boxed()
        .gather(Gatherers.mapConcurrent(PARALLEL, worker))
        .forEach(_ -> {});
    return IntStream.range(0, files.size())
        .mapToObj(i -> Objects.requireNonNull(results.get(i)))
        .toList();
  }
}
