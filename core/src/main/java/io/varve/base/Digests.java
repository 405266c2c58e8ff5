package io.varve.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Digests that every JDK has, without the checked exception. */
public final class Digests {
  private Digests() {}

  /** 64 bits of the SHA-256 of some texts, each with its length. */
  public static long of(String... texts) {
    MessageDigest digest = sha256();
    for (String text : texts) {
      digest.update((text.length() + ":" + text).getBytes(UTF_8));
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
