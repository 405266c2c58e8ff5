package io.varve.meta.log;

import io.varve.base.Durable;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;

/** Snapshots on the local disk, laid out as Ratis expects so that it can send them to a peer. */
final class SnapshotFiles extends SimpleStateMachineStorage {
  private static final int BUFFER_BYTES = 1 << 16;

  /** A large unsynced file makes the log's own syncs wait for it. */
  private static final int SYNC_EVERY_BYTES = 2 << 20;

  private final Path draft;

  SnapshotFiles(Path draft) {
    this.draft = draft;
  }

  @Override
  public void init(RaftStorage storage) throws IOException {
    Files.deleteIfExists(draft);
    super.init(storage);
  }

  /** Opens a snapshot, and syncs it, which Ratis does not do for one that it received. */
  static InputStream open(SingleFileSnapshotInfo snapshot) throws IOException {
    Path path = snapshot.getFile().getPath();
    Durable.sync(path);
    Durable.sync(path.resolveSibling(""));
    return new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES);
  }

  /** Whether the latest snapshot, if there is one, still reads as it was written. */
  boolean latestIsWhole() {
    SingleFileSnapshotInfo latest = getLatestSnapshot();
    try {
      return latest == null
          || MD5FileUtil.computeMd5ForFile(latest.getFile().getPath().toFile())
              .equals(latest.getFile().getFileDigest());
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Writes an image to the draft file, and returns its checksum. */
  MD5Hash draft(LogStateMachine.Image image) throws IOException {
    MessageDigest digest = MD5FileUtil.newMD5();
    try (FileChannel channel =
        FileChannel.open(
            draft,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      OutputStream out = new BufferedOutputStream(new SyncingStream(channel, digest), BUFFER_BYTES);
      image.writeTo(out);
      out.flush();
      channel.force(true);
    }
    return MD5Hash.newInstance(digest.digest());
  }

  /** Makes the draft the latest snapshot, or the only one, and returns its size. */
  long publish(Position position, MD5Hash checksum, boolean alone) throws IOException {
    File file = getSnapshotFile(position.term(), position.index());
    Path path = file.toPath();
    MD5FileUtil.saveMD5File(file, checksum);
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    Durable.sync(path.resolveSibling(""));
    updateLatestSnapshot(
        new SingleFileSnapshotInfo(
            new FileInfo(path, checksum), position.term(), position.index()));
    cleanupOldSnapshots(
        new SnapshotRetentionPolicy() {
          @Override
          public int getNumSnapshotsRetained() {
            return alone ? 1 : 2; // The older one may still be on its way to a peer.
          }
        });
    return Files.size(path);
  }

  private static final class SyncingStream extends DigestOutputStream {
    private final FileChannel channel;
    private int unsynced;

    SyncingStream(FileChannel channel, MessageDigest digest) {
      super(Channels.newOutputStream(channel), digest);
      this.channel = channel;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      super.write(bytes, offset, length);
      unsynced += length;
      if (unsynced >= SYNC_EVERY_BYTES) {
        channel.force(false);
        unsynced = 0;
      }
    }

    @Override
    public void close() {
      // The channel belongs to the caller, who has yet to sync it.
    }
  }
}
