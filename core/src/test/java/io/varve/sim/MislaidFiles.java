package io.varve.sim;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.Probe;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Hides the sealed files of some hours from workers' seals. Queries, merges and jobs still read
 * them, so every answer and every job is held to the usual promises meanwhile.
 */
final class MislaidFiles {
  private final Cluster cluster;
  private final Set<Long> hours = new HashSet<>();

  MislaidFiles(Cluster cluster) {
    this.cluster = cluster;
  }

  static boolean areIn(World world) {
    return Math.abs(world.seed) >> Long.numberOfTrailingZeros(Simulation.FIRST_MISLAYING_SEED)
        == 15;
  }

  void act() {
    long hour = cluster.world.between(0, Table.HOURS - 1) * Table.HOUR;
    if (!hours.add(hour) && cluster.world.chance(0.4)) {
      hours.remove(hour);
    }
  }

  void putAllBack() {
    hours.clear();
  }

  private void require(String key) {
    if (hours.stream()
        .map(hour -> cluster.table().bucket(hour))
        .filter(Objects::nonNull)
        .map(Bucket::committed)
        .flatMap(entries -> entries.stream().map(Entry::stored))
        .anyMatch(segment -> segment.file().key().equals(key))) {
      throw new VarveException(ErrorCode.NOT_FOUND, "Object " + key + " does not exist");
    }
  }

  Rpc hiddenFrom(Rpc rpc) {
    return new Rpc() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          String address, Method<Q, R> method, Q request, Duration timeout) {
        try {
          ((Probe) request).files().forEach(segment -> require(segment.file().key()));
        } catch (VarveException missing) {
          return CompletableFuture.failedFuture(missing);
        }
        return rpc.call(address, method, request, timeout);
      }
    };
  }

  ObjectStore hiddenFrom(ObjectStore objects) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("get")) {
            require((String) arguments[0]);
          }
          try {
            return method.invoke(objects, arguments);
          } catch (InvocationTargetException failure) {
            throw Objects.requireNonNull(failure.getCause());
          }
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
  }
}
