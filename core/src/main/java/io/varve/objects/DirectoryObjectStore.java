package io.varve.objects;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.varve.base.Durable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Objects as files under one directory, which many processes may share.
 *
 * <p>An upload is written and synced in this process's {@link Foothold} and then renamed into
 * place, so a crash leaves either the whole object or none.
 */
final class DirectoryObjectStore implements ObjectStore {
  private static final int MAX_REMEMBERED_FOLDERS = 10_000;

  /** The JDK moves heap bytes through a native buffer of the same size, which the thread keeps. */
  private static final int MAX_IO_BYTES = 256 * 1024;

  /**
   * A commit's syncs wait behind all that the disk has been given. So large objects go to it in
   * steps, and only a few steps at a time.
   */
  private static final int STEP_BYTES = 4 << 20;

  private static final int STEPS_AT_ONCE = 2;

  /** A step that is no larger never waits for a turn. */
  private static final int SMALL_BYTES = 256 << 10;

  private final Path root;
  private final Foothold foothold;
  private final Set<Path> syncedFolders = ConcurrentHashMap.newKeySet();
  private final Semaphore turns = new Semaphore(STEPS_AT_ONCE, true);

  /** A copy of the folder that has come to lie at its path holds the cluster's id too. */
  private final ReadErrors readErrors = new ReadErrors(this, _ -> isAway());

  private interface Contents {
    void append(long offset, int length, FileChannel file) throws IOException;
  }

  private interface Publisher {
    /** False if the target exists, and stays. */
    boolean publish(Path upload, Path target) throws IOException;
  }

  private interface Reader<T> {
    T read(FileChannel file) throws IOException;
  }

  /** Without {@code create}, the folder is left alone until it is adopted. */
  DirectoryObjectStore(Path root, boolean create) {
    this.root = root.toAbsolutePath().normalize();
    this.foothold = new Foothold(this.root);
    try {
      if (create) {
        foothold.create();
      }
    } catch (IOException e) {
      throw Keys.failed("open", root.toString(), e);
    }
  }

  @Override
  public void adopt(String key) {
    try {
      foothold.adopt(pathOf(key));
    } catch (IOException e) {
      throw Keys.failed("get", key, e);
    }
  }

  @Override
  public void adoptExactly(String key) {
    try {
      foothold.adoptExactly(pathOf(key));
    } catch (IOException e) {
      throw Keys.failed("get", key, e);
    }
  }

  @Override
  public boolean isAway() {
    return !foothold.isOwn();
  }

  @Override
  public void put(String key, byte[] contents) {
    store(key, contents.length, contentsOf(contents), DirectoryObjectStore::replace);
  }

  @Override
  public void put(String key, FileChannel from) {
    try {
      store(
          key,
          from.size(),
          (offset, length, file) -> copy(from, offset, length, file),
          DirectoryObjectStore::replace);
    } catch (IOException e) {
      throw Keys.failed("put", key, e);
    }
  }

  @Override
  public boolean putIfAbsent(String key, byte[] contents) {
    return store(key, contents.length, contentsOf(contents), DirectoryObjectStore::create);
  }

  /**
   * The upload is in one folder alone, so it is linked in the one that was looked at in between.
   */
  @Override
  public boolean putIfAbsentAfter(String earlierKey, String key, byte[] contents) {
    return store(
        key,
        contents.length,
        contentsOf(contents),
        (upload, target) -> {
          if (Files.exists(pathOf(earlierKey))) {
            return create(upload, target);
          } else if (Files.exists(target)) {
            return false;
          }
          throw new IOException(
              root + " lacks " + earlierKey + ". Check that the share is mounted");
        });
  }

  @Override
  public byte[] get(String key) {
    return read(key, 0, 0, file -> bytes(file, 0, Math.toIntExact(file.size())));
  }

  @Override
  public byte[] get(String key, long offset, int length) {
    return read(key, offset, length, file -> bytes(file, offset, length));
  }

  @Override
  public long size(String key) {
    return read(key, 0, 0, FileChannel::size);
  }

  @Override
  public void download(String key, long offset, long length, Path target) {
    read(
        key,
        offset,
        length,
        file -> {
          try (FileChannel to = FileChannel.open(target, CREATE, WRITE, TRUNCATE_EXISTING)) {
            copy(file, offset, length, to);
          } catch (IOException e) {
            // A transfer does not say which side failed. If reading alone fails too, that is
            // thrown.
            copy(file, offset, length, Channels.newChannel(OutputStream.nullOutputStream()));
            throw Keys.cannotSave(key, target, e);
          }
          return target;
        });
  }

  @Override
  public Optional<Path> localFile(String key) {
    return Optional.of(pathOf(key));
  }

  @Override
  public List<ObjectInfo> list(String prefix) {
    int slash = prefix.lastIndexOf('/');
    Path folder = slash < 0 ? root : pathOf(prefix.substring(0, slash));
    try {
      return ownFilesUnder(folder).stream()
          .filter(info -> info.key().startsWith(prefix) && !info.key().startsWith(Foothold.UPLOADS))
          .sorted(Comparator.comparing(ObjectInfo::key))
          .toList();
    } catch (IOException e) {
      throw Keys.failed("list", prefix, e);
    }
  }

  @Override
  public void delete(String key) {
    remove(key, pathOf(key));
  }

  private void remove(String key, Path file) {
    try {
      foothold.requireOwn();
      if (!Files.deleteIfExists(file)) {
        foothold.requireOwn();
      }
    } catch (IOException e) {
      throw Keys.failed("delete", key, e);
    }
  }

  private Path pathOf(String key) {
    return root.resolve(Keys.checked(key));
  }

  private boolean store(String key, long size, Contents contents, Publisher publisher) {
    Path target = pathOf(key);
    Path upload;
    try {
      upload = foothold.folder().resolve(UUID.randomUUID().toString());
    } catch (IOException e) {
      throw Keys.failed("put", key, e);
    }
    try {
      try (FileChannel file = FileChannel.open(upload, CREATE_NEW, WRITE)) {
        foothold.requireOwn(); // Or else the upload may have begun in a copy.
        long done = 0;
        do {
          int step = (int) Math.min(STEP_BYTES, size - done);
          contents.append(done, step, file);
          sync(file, step);
          done += step;
        } while (done < size);
      }
      Path folder = parentOf(target);
      createDurably(folder);
      boolean created = publisher.publish(upload, target);
      Durable.sync(folder);
      foothold.requireOwn(); // Or else it may have been another folder that was synced.
      return created;
    } catch (IOException e) {
      syncedFolders.clear();
      throw Keys.failed("put", key, e);
    } finally {
      upload.toFile().delete();
    }
  }

  private void sync(FileChannel file, int unsyncedBytes) throws IOException {
    if (unsyncedBytes <= SMALL_BYTES) {
      file.force(false);
      return;
    }
    turns.acquireUninterruptibly();
    try {
      file.force(false);
    } finally {
      turns.release();
    }
  }

  private static boolean replace(Path upload, Path target) throws IOException {
    Files.move(upload, target, StandardCopyOption.ATOMIC_MOVE);
    return true;
  }

  /** A rename replaces its target, and a hard link is the one atomic step that refuses to. */
  private static boolean create(Path upload, Path target) throws IOException {
    try {
      Files.createLink(target, upload);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  /** Syncs even folders that exist: another process may have made them and not synced them yet. */
  private void createDurably(Path folder) throws IOException {
    if (syncedFolders.contains(folder)) {
      return;
    }
    foothold.makeWithinRoot(folder);
    for (Path made = folder; made.startsWith(root); made = parentOf(made)) {
      Durable.sync(parentOf(made));
    }
    if (syncedFolders.size() >= MAX_REMEMBERED_FOLDERS) {
      syncedFolders.clear();
    }
    syncedFolders.add(folder);
  }

  private static Path parentOf(Path path) {
    return Objects.requireNonNull(path.getParent());
  }

  private <T> T read(String key, long offset, long length, Reader<T> reader) {
    return readErrors.judge(key, () -> readOnce(key, offset, length, reader));
  }

  private <T> T readOnce(String key, long offset, long length, Reader<T> reader) {
    Path path = pathOf(key);
    try (FileChannel file = FileChannel.open(path)) {
      if (offset + length > file.size()) {
        throw Keys.tooShort(key, offset, length);
      }
      return reader.read(file);
    } catch (IOException e) {
      boolean absent =
          e instanceof NoSuchFileException gone && path.toString().equals(gone.getFile());
      // An unmounted share is an outage, and must not look like proof that the object is gone.
      throw (absent || Files.isDirectory(path)) && foothold.isOwn()
          ? Keys.missing(key)
          : Keys.failed("get", key, e);
    }
  }

  private static Contents contentsOf(byte[] bytes) {
    return (offset, length, file) -> {
      for (int done = 0; done < length; ) {
        done +=
            file.write(
                ByteBuffer.wrap(bytes, (int) offset + done, Math.min(MAX_IO_BYTES, length - done)));
      }
    };
  }

  private static byte[] bytes(FileChannel file, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      int read =
          file.read(
              ByteBuffer.wrap(bytes, done, Math.min(MAX_IO_BYTES, length - done)), offset + done);
      if (read < 0) {
        throw new EOFException();
      }
      done += read;
    }
    return bytes;
  }

  private static void copy(FileChannel from, long offset, long length, WritableByteChannel to)
      throws IOException {
    for (long done = 0; done < length; ) {
      long moved = from.transferTo(offset + done, length - done, to);
      if (moved <= 0) {
        throw new EOFException();
      }
      done += moved;
    }
  }

  /** An upload has no key until it ends, so this gives all of them, under their files' names. */
  @Override
  public List<Unfinished> unfinished(String prefix) {
    try {
      return ownFilesUnder(root.resolve(Foothold.UPLOADS)).stream()
          .map(file -> new Unfinished(file.key(), file.key(), file.modified()))
          .toList();
    } catch (IOException e) {
      throw Keys.failed("list", Foothold.UPLOADS, e);
    }
  }

  @Override
  public void abort(Unfinished upload) {
    remove(upload.key(), root.resolve(upload.key()));
  }

  private List<ObjectInfo> ownFilesUnder(Path folder) throws IOException {
    foothold.requireOwn();
    List<ObjectInfo> found = filesUnder(folder);
    foothold.requireOwn();
    return found;
  }

  private List<ObjectInfo> filesUnder(Path folder) throws IOException {
    List<ObjectInfo> found = new ArrayList<>();
    Files.walkFileTree(
        folder,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            String key = root.relativize(file).toString();
            found.add(
                new ObjectInfo(key, attributes.size(), attributes.lastModifiedTime().toInstant()));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException && Files.isDirectory(root)) {
              return FileVisitResult.CONTINUE; // Deleted meanwhile, or never written.
            }
            throw e;
          }
        });
    return found;
  }
}
