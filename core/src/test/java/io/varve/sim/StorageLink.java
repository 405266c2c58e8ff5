package io.varve.sim;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The way from hosts to object storage: how long a request takes, and who is cut off. */
final class StorageLink {
  private static final long AMAZON_MEDIAN_MILLIS = 25;

  /** It puts the p99 at 200 ms. */
  private static final double AMAZON_SIGMA = 0.894;

  /** Three tries of 2 s each. */
  private static final int GIVE_UP_MILLIS = 6_000;

  /** The hosts whose requests hang, and then fail. */
  final Set<String> cutOff = new HashSet<>();

  /** The host whose thread is taking this step, if it is one that may block. */
  @Nullable String caller;

  private final World world;
  private LongSupplier latencyNanos = () -> 0;

  StorageLink(World world) {
    this.world = world;
  }

  void setLatency(long millis) {
    latencyNanos = () -> millis * World.MILLI;
  }

  void setAmazonsLatency() {
    latencyNanos =
        () ->
            (long)
                (AMAZON_MEDIAN_MILLIS
                    * World.MILLI
                    * Math.exp(AMAZON_SIGMA * world.random.nextGaussian()));
  }

  /** Draws no random number unless storage was made slow or cut, so other runs stay as they are. */
  long requestNanos(String host) {
    return cutOff.contains(host)
        ? world.between(0, GIVE_UP_MILLIS) * World.MILLI
        : latencyNanos.getAsLong();
  }

  boolean refusesCaller() {
    return cutOff.contains(caller);
  }
}
