package io.varve.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Durable;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.input.KafkaSettings;
import io.varve.timeline.StreamSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts streams' passwords before they enter the catalog, and so its log and backups. The key
 * never reaches object storage.
 *
 * <p>A value is {@code sealed-1:} and, in base 64, a nonce of 12 bytes and AES-256-GCM's output.
 * The nonce is an HMAC of the password, so that a stream that is put again unchanged goes on
 * running.
 *
 * @param files each may hold a key. The first that exists seals, and any opens.
 */
public record StreamKeys(List<Path> files) {
  public static final String FILE = "streams.key";

  private static final String PREFIX = "sealed-1:";
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  /**
   * The secrets of 0.1.0 have only the cluster's key. Nodes without secrets share a machine, and
   * keep a key beside their folders.
   */
  public static StreamKeys of(@Nullable Path secrets, Path dataDir) {
    List<Path> files = new ArrayList<>();
    if (secrets != null) {
      files.addAll(List.of(secrets.resolve(FILE), secrets.resolve(Secrets.CLUSTER_KEY)));
    }
    files.add(dataDir.toAbsolutePath().normalize().resolveSibling(FILE));
    return new StreamKeys(files);
  }

  /** Writes a new key that only its owner can read, unless another process just has. */
  public static void create(Path file) throws IOException {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    Path draft = Files.createTempFile(file.resolveSibling(""), FILE, null);
    try {
      Durable.sync(Files.writeString(draft, HexFormat.of().formatHex(key)));
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException _) {
      // That one counts.
    } finally {
      Files.delete(draft);
    }
    Durable.sync(file.resolveSibling(""));
  }

  public StreamSpec seal(StreamSpec spec) {
    return withPasswords(spec, this::seal);
  }

  /** Passwords that 0.1.0 stored are not sealed. */
  public StreamSpec open(StreamSpec spec) {
    return withPasswords(spec, value -> value.startsWith(PREFIX) ? open(value) : value);
  }

  private static StreamSpec withPasswords(StreamSpec spec, UnaryOperator<String> change) {
    Map<String, String> consumer = new TreeMap<>(spec.consumer());
    consumer.replaceAll(
        (key, value) -> KafkaSettings.isPassword(key) ? change.apply(value) : value);
    StreamSpec.Registry registry = spec.registry();
    if (registry != null && registry.password() != null) {
      registry =
          new StreamSpec.Registry(
              registry.url(), registry.username(), change.apply(registry.password()));
    }
    return new StreamSpec(
        spec.topic(),
        consumer,
        spec.format(),
        spec.tasks(),
        spec.startAt(),
        spec.maxRejectedBytes(),
        registry,
        spec.startOffsets(),
        spec.lateAfterMillis());
  }

  private String seal(String password) {
    try {
      if (present().isEmpty()) {
        create(files.getLast());
      }
      Path file = present().getFirst();
      byte[] plain = password.getBytes(UTF_8);
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(key(file, mac.getAlgorithm()));
      byte[] nonce = Arrays.copyOf(mac.doFinal(plain), NONCE_BYTES);
      byte[] sealed = cipher(Cipher.ENCRYPT_MODE, file, nonce).doFinal(plain);
      ByteBuffer whole = ByteBuffer.allocate(NONCE_BYTES + sealed.length).put(nonce).put(sealed);
      return PREFIX + Base64.getEncoder().encodeToString(whole.array());
    } catch (IOException | GeneralSecurityException e) {
      throw unusable(e);
    }
  }

  private String open(String value) {
    byte[] whole = Base64.getDecoder().decode(value.substring(PREFIX.length()));
    for (Path file : present()) {
      try {
        Cipher cipher = cipher(Cipher.DECRYPT_MODE, file, whole);
        return new String(cipher.doFinal(whole, NONCE_BYTES, whole.length - NONCE_BYTES), UTF_8);
      } catch (AEADBadTagException _) {
        // Another key sealed it.
      } catch (IOException | GeneralSecurityException e) {
        throw unusable(e);
      }
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE,
        "The stream's passwords were encrypted with a key that is not in %s. Give every router and writer the same, and PUT the stream again."
            .formatted(files.getFirst()));
  }

  private List<Path> present() {
    return files.stream().filter(Files::exists).toList();
  }

  private static Cipher cipher(int mode, Path file, byte[] nonce)
      throws IOException, GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key(file, "AES"), new GCMParameterSpec(TAG_BITS, nonce, 0, NONCE_BYTES));
    return cipher;
  }

  private static SecretKey key(Path file, String algorithm)
      throws IOException, GeneralSecurityException {
    return KDF.getInstance("HKDF-SHA256")
        .deriveKey(
            algorithm,
            HKDFParameterSpec.ofExtract()
                .addIKM(Files.readAllBytes(file))
                .thenExpand(algorithm.getBytes(UTF_8), KEY_BYTES));
  }

  private static VarveException unusable(Exception cause) {
    return new VarveException(
        ErrorCode.UNAVAILABLE, "Cannot use the key for streams' passwords: " + cause, cause);
  }
}
