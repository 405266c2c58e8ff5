package io.varve.writer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.Clock;
import io.varve.base.Mappers;
import io.varve.cluster.QueryLimits;
import io.varve.cluster.ScanReply;
import io.varve.cluster.ScanRequest;
import io.varve.cluster.WriterScan;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Select;
import io.varve.schema.TableSchema;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Scans a task's own chunks, on the thread that brought the request. */
final class LiveScans {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private record Shape(ByteBuffer select, TableSchema schema) {}

  private final Cache<Shape, CompiledSelect> compiled =
      Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

  ScanReply scan(WriterScan wanted, TableSchema schema, LiveLog live, Clock clock) {
    ScanRequest.Query query = wanted.request().query();
    CompiledSelect select =
        compiled.get(
            new Shape(ByteBuffer.wrap(query.select()), schema),
            _ ->
                CompiledSelect.compile(
                    Mappers.BINARY.readValue(query.select(), Select.class),
                    schema.types(),
                    Functions.LIBRARY));
    Limits limits =
        QueryLimits.of(
            clock,
            Duration.ofMillis(query.timeoutMillis()),
            MAX_BYTES,
            () -> false,
            query.fastPaths());
    Scan scan = select.open(query.params(), limits);
    LiveLog.Held held = live.heldFor(query.commit());
    held.chunks().forEach(chunk -> chunk.addTo(scan, wanted.origins()));
    ByteBuf out = Unpooled.buffer(256);
    scan.writePartial(out);
    return new ScanReply.Scanned(0, held.partial(), scan.stats(), ByteBufUtil.getBytes(out));
  }
}
