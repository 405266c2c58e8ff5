package io.varve.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Locale;

/** Keeps characters whole. Java stores an emoji as two units, and either one alone has no UTF-8. */
public final class Texts {
  private static final String ELLIPSIS = "...";

  private Texts() {}

  /** The longest start of a text that has whole characters, and at most that many units. */
  public static String start(String text, int maxUnits) {
    if (text.length() <= maxUnits) {
      return text;
    }
    boolean splits = maxUnits > 0 && Character.isHighSurrogate(text.charAt(maxUnits - 1));
    return text.substring(0, splits ? maxUnits - 1 : maxUnits);
  }

  /** The text, or its start and three dots, in at most that many units. */
  public static String abbreviate(String text, int maxUnits) {
    return text.length() <= maxUnits ? text : start(text, maxUnits - ELLIPSIS.length()) + ELLIPSIS;
  }

  /** The text with a question mark for each half of a character, as UTF-8 stores it. */
  public static String storable(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return new String(text.getBytes(UTF_8), UTF_8);
      }
    }
    return text;
  }

  /** The bytes that Java keeps a text's characters in: two each, if any is beyond Latin-1. */
  public static long heapBytes(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0xff) {
        return 2L * text.length();
      }
    }
    return text.length();
  }

  /** Whether a text has no half of a character, such as JSON's escapes can spell. */
  public static boolean isWhole(String text) {
    return storable(text).equals(text);
  }

  /** Decodes a user's bytes, or refuses them under the given name. */
  public static String ofUtf8(byte[] bytes, String what) {
    // Lenient decoding is far quicker, and marks whatever it could not read.
    String text = new String(bytes, UTF_8);
    try {
      return text.indexOf('\ufffd') < 0
          ? text
          : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw VarveException.badInput(what + " is not UTF-8");
    }
  }

  /** A count of rows, as messages give it. */
  public static String rows(long count) {
    return String.format(Locale.ROOT, "%,d row%s", count, count == 1 ? "" : "s");
  }
}
