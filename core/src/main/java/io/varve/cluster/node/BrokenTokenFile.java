package io.varve.cluster.node;

import io.varve.base.Mappers;
import io.varve.cluster.node.TokenFile.Named;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The text of a {@link TokenFile} that cannot be used. It can grant nothing, but it takes away each
 * token and right that it does not spell out, so a typo costs only what it touches.
 */
final class BrokenTokenFile {
  private static final String STRING = "\"(?:[^\"\\\\\\n]|\\\\.)*+\"";
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("(" + STRING + ")|//.*|#.*|(?s:/\\*.*?(?:\\*/|\\z))");
  private static final Pattern LIST_NAME = Pattern.compile("\"([\\w -]+)\"\\s*[:\\[]");
  private static final Pattern BETWEEN_ENTRIES = Pattern.compile("}[\\s,]*\\{");

  private final String text;

  BrokenTokenFile(String text) {
    this.text = STRING_OR_COMMENT.matcher(text).replaceAll("$1");
  }

  /** What remains of the rights that were in force. */
  TokenFile narrow(TokenFile earlier) {
    return new TokenFile(
        listed(text, "read", earlier.read()),
        listed(text, "write", earlier.write()),
        listed(text, "admin", earlier.admin()),
        earlier.named().stream().flatMap(this::narrow).toList());
  }

  private Stream<Named> narrow(Named earlier) {
    return BETWEEN_ENTRIES
        .splitAsStream(text)
        .filter(entry -> earlier.access() == null || gives(entry, "access", earlier.access()))
        .map(entry -> narrow(earlier, entry))
        .filter(remains -> !remains.tokens().isEmpty())
        .limit(1);
  }

  private static Named narrow(Named earlier, String entry) {
    return new Named(
        earlier.name(),
        listed(entry, "tokens", earlier.tokens()),
        earlier.access(),
        earlier.tables() == null
            ? null
            : earlier.tables().entrySet().stream()
                .filter(table -> gives(entry, table.getKey(), table.getValue()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /** Those of some tokens that a list of that name still has. */
  private static List<String> listed(String text, String name, List<String> tokens) {
    StringBuilder lists = new StringBuilder();
    Matcher names = LIST_NAME.matcher(text);
    for (boolean more = names.find(); more; ) {
      boolean wanted = name.equals(names.group(1));
      int start = names.end();
      more = names.find();
      if (wanted) {
        lists.append(text, start, more ? names.start() : text.length());
      }
    }
    return tokens.stream().filter(token -> lists.indexOf(quoted(token)) >= 0).toList();
  }

  private static boolean gives(String entry, String key, String value) {
    return Pattern.compile(Pattern.quote(quoted(key)) + "[\\s:]*" + Pattern.quote(quoted(value)))
        .matcher(entry)
        .find();
  }

  private static String quoted(String value) {
    return Mappers.JSON.writeValueAsString(value);
  }
}
