package io.varve.objects;

import io.varve.base.Durable;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A folder of the lake that every router and worker has mounted. A draft is a hidden file.
 *
 * @param named the path in its URI
 * @param root the same, with no link in it
 */
record DirectoryLakeFolder(String uri, Path named, String target, Path root) implements LakeFolder {
  private static final int COPY_BYTES = 64 << 10;
  private static final Pattern DRAFT = Pattern.compile("\\.([^/]+)\\.([0-9a-f-]{36})\\.draft");

  private interface Step<T> {
    T run() throws IOException;
  }

  @Override
  public String pathOf(String name) {
    return named.resolve(name).toString();
  }

  @Override
  public List<Version> list(int most) {
    List<Version> files = new ArrayList<>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            String name = root.relativize(path).toString();
            if (!attributes.isRegularFile()) {
              throw new VarveException(
                  ErrorCode.FORBIDDEN,
                  uriOf(name) + " is a link or a special file, and jobs read neither");
            }
            if (name.indexOf('\uFFFD') >= 0) {
              throw VarveException.badInput(
                  uriOf(name) + " has a name that is not UTF-8: rename it");
            }
            if (!DRAFT.matcher(name).matches()) {
              files.add(versionOf(name, attributes));
            }
            return files.size() < most ? FileVisitResult.CONTINUE : FileVisitResult.TERMINATE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        };
    attempt("list", "", () -> Files.walkFileTree(root, visitor));
    files.sort(Comparator.comparing(Version::name));
    return files;
  }

  @Override
  public boolean hasPathStartingWith(String start) {
    return attempt(
        "list",
        "",
        () -> {
          try (Stream<Path> paths = Files.isDirectory(root) ? Files.list(root) : Stream.empty()) {
            return paths
                .filter(path -> path.getFileName().toString().startsWith(start))
                .anyMatch(path -> !LakeFolder.local(path).list(1).isEmpty());
          }
        });
  }

  private static Version versionOf(String name, BasicFileAttributes attributes) {
    return new Version(name, attributes.size(), attributes.lastModifiedTime().toString());
  }

  @Override
  public byte[] read(Version file, long offset, int length) {
    Path path = root.resolve(file.name());
    return attempt(
        "read",
        file.name(),
        () -> {
          try (FileChannel channel = FileChannel.open(path, LinkOption.NOFOLLOW_LINKS)) {
            byte[] bytes = new byte[length];
            InputStream in = Channels.newInputStream(channel.position(offset));
            int read = 0;
            // Each thread keeps a direct buffer as large as its largest read.
            for (int at = 0; at < length; at += COPY_BYTES) {
              read += in.readNBytes(bytes, at, Math.min(COPY_BYTES, length - at));
            }
            if (read < length
                || !path.toRealPath().equals(path)
                || !versionOf(file.name(), Files.readAttributes(path, BasicFileAttributes.class))
                    .equals(file)) {
              throw changed(file);
            }
            return bytes;
          } catch (NoSuchFileException _) {
            throw changed(file);
          }
        });
  }

  @Override
  public Draft draft(String name, byte[] contents) {
    Draft draft = new Draft(name, UUID.randomUUID().toString(), "");
    return attempt(
        "write",
        name,
        () -> {
          create(root);
          Files.write(fileOf(draft), contents, StandardOpenOption.CREATE_NEW);
          Durable.sync(fileOf(draft));
          return draft;
        });
  }

  private static void create(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      create(parent);
      Files.createDirectories(folder);
      Durable.sync(parent);
    }
  }

  @Override
  public List<Draft> drafts() {
    return attempt(
        "list",
        "",
        () -> {
          try (Stream<Path> paths = Files.isDirectory(root) ? Files.list(root) : Stream.empty()) {
            return paths
                .map(path -> DRAFT.matcher(path.getFileName().toString()))
                .filter(Matcher::matches)
                .map(parts -> new Draft(parts.group(1), parts.group(2), ""))
                .toList();
          }
        });
  }

  @Override
  public void publish(Draft draft) {
    attempt(
        "write",
        draft.name(),
        () -> {
          Files.move(fileOf(draft), root.resolve(draft.name()), StandardCopyOption.ATOMIC_MOVE);
          Durable.sync(root);
          return draft;
        });
  }

  @Override
  public void discard(Draft draft) {
    attempt("delete", draft.name(), () -> Files.deleteIfExists(fileOf(draft)));
  }

  @Override
  public void delete(String name) {
    attempt("delete", name, () -> Files.deleteIfExists(root.resolve(name)));
  }

  private Path fileOf(Draft draft) {
    return root.resolve("." + draft.name() + "." + draft.id() + ".draft");
  }

  private <T> T attempt(String action, String name, Step<T> step) {
    try {
      return step.run();
    } catch (IOException | UncheckedIOException failure) {
      throw new VarveException(
          switch (failure) {
            case AccessDeniedException _ -> ErrorCode.FORBIDDEN;
            case FileAlreadyExistsException _ -> ErrorCode.CONFLICT;
            default -> ErrorCode.UNAVAILABLE;
          },
          "Cannot %s %s: %s".formatted(action, uriOf(name), failure),
          failure);
    }
  }
}
