package io.varve.cli.admin;

import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.node.Secrets;
import io.varve.cluster.node.StreamKeys;
import io.varve.cluster.node.TokenFile;
import io.varve.transport.ClusterKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Creates a cluster's credentials. */
@Command(
    name = "secrets",
    description = "Creates the tokens and the key that a cluster needs beyond loopback.")
public final class SecretsCommand implements Callable<Integer> {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int TOKEN_BYTES = 24;

  @Parameters(paramLabel = "FOLDER", description = "A new folder, to be copied to every machine.")
  Path folder = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    create(folder);
    System.out.printf(
        "Copy %s to every machine, and pass it with --secrets. Clients' tokens are in %s%n",
        folder, folder.resolve(Secrets.TOKENS));
    return 0;
  }

  /** Writes a new folder that only its owner can read, and returns the tokens in it. */
  public static TokenFile create(Path folder) throws IOException, InterruptedException {
    if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
      throw VarveException.badInput(folder + " exists already; name a new folder");
    }
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    var tokens = new TokenFile(newToken(), newToken(), newToken(), List.of());
    Mappers.JSON
        .writerWithDefaultPrettyPrinter()
        .writeValue(folder.resolve(Secrets.TOKENS), tokens);
    ClusterKey.create(folder.resolve(Secrets.CLUSTER_KEY));
    StreamKeys.create(folder.toAbsolutePath().resolve(StreamKeys.FILE));
    for (String file : List.of(Secrets.TOKENS, Secrets.CLUSTER_KEY)) {
      Files.setPosixFilePermissions(
          folder.resolve(file), PosixFilePermissions.fromString("rw-------"));
    }
    return tokens;
  }

  private static List<String> newToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(bytes);
    return List.of(HexFormat.of().formatHex(bytes));
  }
}
