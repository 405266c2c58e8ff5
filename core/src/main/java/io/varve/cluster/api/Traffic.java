package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Codec;
import io.varve.rpc.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Requests that a node has answered within some time, the latest first. */
public record Traffic<T>(long spanNanos, List<Served<T>> served) {
  /** A request, and how long it took. */
  public record Served<T>(T request, long tookNanos) {}

  /** Asks a node for at most {@code most} requests from the last {@code withinNanos}. */
  public record Ask(long withinNanos, int most) {}

  /** The same with each request changed, and without those for which that gives null. */
  public Traffic<T> map(Function<T, @Nullable T> change) {
    List<Served<T>> changed = new ArrayList<>(served.size());
    for (Served<T> each : served) {
      T request = change.apply(each.request);
      if (request != null) {
        changed.add(new Served<>(request, each.tookNanos));
      }
    }
    return new Traffic<>(spanNanos, changed);
  }

  public static <T> Codec<Traffic<T>> codec(Codec<T> requests) {
    return new Codec<>() {
      @Override
      public void write(Traffic<T> traffic, ByteBuf out) {
        Wire.writeVarInt(out.writeLong(traffic.spanNanos), traffic.served.size());
        traffic.served.forEach(each -> requests.write(each.request, out.writeLong(each.tookNanos)));
      }

      @Override
      public Traffic<T> read(ByteBuf in) {
        return Wire.decoding(() -> {
          long spanNanos = in.readLong();
          List<Served<T>> served = new ArrayList<>();
          for (int left = Wire.readCount(in); left > 0; left--) {
            long tookNanos = in.readLong();
            served.add(new Served<>(requests.read(in), tookNanos));
          }
          return new Traffic<>(spanNanos, served);
        });
      }

      @Override
      public Codec<Traffic<T>> at(int protocol) {
        return codec(requests.at(protocol));
      }
    };
  }
}
