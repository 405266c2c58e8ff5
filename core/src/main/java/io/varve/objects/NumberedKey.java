package io.varve.objects;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The name of an object in a folder that lists by number: 19 digits, and whatever follows them. */
public record NumberedKey(long number, String rest) {
  private static final Pattern NAME = Pattern.compile("([0-8][0-9]{18})(.*)");

  public NumberedKey(long number) {
    this(number, "");
  }

  /** Null for any other name, such as that of a file which a person or a tool has left there. */
  public static @Nullable NumberedKey parse(String folder, String key) {
    Matcher name = NAME.matcher(key.substring(folder.length()));
    return name.matches() ? new NumberedKey(Long.parseLong(name.group(1)), name.group(2)) : null;
  }

  /** The number of a key that has nothing after it, or -1. */
  public static long numberOf(String folder, String key) {
    NumberedKey name = parse(folder, key);
    return name == null || !name.rest.isEmpty() ? -1 : name.number;
  }

  public String in(String folder) {
    return folder + String.format(Locale.ROOT, "%019d", number) + rest;
  }
}
