package io.varve.store.warm;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.query.plan.Params;
import io.varve.query.plan.Value;
import io.varve.rpc.Codec;
import io.varve.rpc.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of a store's last scans, to warm up on when no peer is running. It holds the protocol's
 * version and their {@link Traffic}, under one checksum, and the texts among their values are
 * blank. Nothing is lost with it. Every method blocks.
 */
public final class SavedScans {
  public static final Traffic<ScanRequest> NONE = new Traffic<>(0, List.of());

  private static final Logger LOG = LoggerFactory.getLogger(SavedScans.class);
  private static final Codec<Traffic<ScanRequest>> CODEC =
      StoreApi.RECENT.reply().at(Version.PROTOCOL);

  private final Path file;
  private final Path draft;

  public SavedScans(Path file) {
    this.file = file;
    draft = Path.of(file + ".draft");
  }

  /** Those in a store's data folder. */
  public static SavedScans in(Path dataDir) {
    return new SavedScans(dataDir.resolve("recent-scans"));
  }

  public boolean exist() {
    return Files.exists(file);
  }

  /** It deletes the file, so that a scan which kills the store does so only once. */
  public synchronized Traffic<ScanRequest> take() {
    try {
      ByteBuf body = Wire.readChecked(Unpooled.wrappedBuffer(Files.readAllBytes(file)));
      delete();
      return body.readInt() == Version.PROTOCOL ? CODEC.read(body) : NONE;
    } catch (NoSuchFileException _) {
      return NONE;
    } catch (IOException | VarveException failure) {
      LOG.warn("Cannot warm up on {}: {}", file, failure.toString());
      return NONE;
    }
  }

  /** Replaces the file, or deletes it if there have been no scans lately. */
  public synchronized void save(RecentTraffic<ScanRequest> recent) {
    Traffic<ScanRequest> scans = recent.get(RecentTraffic.ALL).map(SavedScans::withoutTexts);
    try {
      if (scans.served().isEmpty()) {
        delete();
      } else {
        ByteBuf out = Unpooled.buffer();
        Wire.writeChecked(out, body -> CODEC.write(scans, body.writeInt(Version.PROTOCOL)));
        Files.move(
            Files.write(draft, ByteBufUtil.getBytes(out)), file, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException failure) {
      LOG.debug("Cannot save scans. The cache of segments reports a bad disk.", failure);
    }
  }

  /** For an erasure, since a number in a scan may name a person. Tells whether they are gone. */
  public synchronized boolean erase(RecentTraffic<ScanRequest> recent) {
    recent.forget();
    try {
      delete();
      return true;
    } catch (IOException failure) {
      LOG.warn("Cannot delete {}: {}", file, failure.toString());
      return false;
    }
  }

  private void delete() throws IOException {
    Files.deleteIfExists(draft);
    Files.deleteIfExists(file);
  }

  /** Gives null if its stage has texts of its own, as one has that looks up another table. */
  private static @Nullable ScanRequest withoutTexts(ScanRequest scan) {
    ScanRequest.Query query = scan.query();
    if (Mappers.BINARY.readTree(query.select()).findValues("text").stream()
        .anyMatch(text -> !text.isNull())) {
      return null;
    }
    List<Value> values =
        query.params().values().stream()
            .map(value -> value.text() == null ? value : Value.ofString(""))
            .toList();
    return new ScanRequest(
        ScanCopies.copyOf(query, query.commit(), new Params(values)),
        scan.range(),
        scan.want(),
        null);
  }
}
