package io.varve.input;

import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;

/** Which of a Kafka consumer's settings a stream may choose, and which may be shown again. */
public final class KafkaSettings {
  /** Varve's own: offsets may be missing from the topic, though it is not compacted now. */
  public static final String ALLOW_GAPS = "allow.offset.gaps";

  /** How streams always read, since counting each record once rests on it. */
  private static final Map<String, String> FIXED =
      Map.of(
          "isolation.level", "read_committed",
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "allow.auto.create.topics", "false",
          "check.crcs", "true");

  private static final String SERVERS = "bootstrap.servers";
  private static final String HIDDEN = "[hidden]";

  /** Harmless, and in nearly every consumer's settings, but offsets are kept in metadata. */
  private static final Set<String> IGNORED = Set.of("group.id");

  private static final Pattern TUNING =
      Pattern.compile(
          "bootstrap\\.servers|security\\.protocol|sasl\\.mechanism|client\\.(id|rack|dns\\.lookup)"
              + "|(fetch|socket|reconnect|retry|request|connections|metadata)\\..*"
              + "|max\\.partition\\.fetch\\.bytes|(send|receive)\\.buffer\\.bytes");
  private static final Pattern SECURITY = Pattern.compile("(ssl|sasl)\\..*");
  private static final Pattern HOST_AND_PORT = Pattern.compile("[^\\s@]+:\\d{1,5}");

  private KafkaSettings() {}

  /** Throws {@code BAD_INPUT}, naming a setting but never its value. */
  public static void check(Map<String, String> settings) {
    new TreeMap<>(settings).forEach(KafkaSettings::check);
    List<String> servers =
        List.of(settings.getOrDefault(SERVERS, "").strip().split("\\s*,\\s*", -1));
    if (!servers.stream().allMatch(HOST_AND_PORT.asMatchPredicate())) {
      throw VarveException.badInput(
          "'consumer' needs '" + SERVERS + "': a list of host:port, separated by commas");
    }
  }

  private static void check(String key, String value) {
    String fixed = FIXED.get(key);
    if (IGNORED.contains(key) || (fixed != null && fixed.equals(value))) {
      return;
    }
    if (key.equals(ALLOW_GAPS)) {
      if (!value.equals("true") && !value.equals("false")) {
        throw refusal(key, "must be true or false");
      }
      return;
    }
    if (fixed != null) {
      throw refusal(key, "is always " + fixed + ", so that each record counts exactly once");
    }
    ConfigDef.ConfigKey known = ConsumerConfig.configDef().configKeys().get(key);
    if (known == null || !(TUNING.matcher(key).matches() || SECURITY.matcher(key).matches())) {
      throw refusal(key, "is not one that a stream can set");
    }
    try {
      Object parsed = ConfigDef.parseType(key, value, known.type);
      if (parsed == null) {
        throw refusal(key, "needs a value");
      }
      if (known.validator != null) {
        known.validator.ensureValid(key, parsed);
      }
    } catch (ConfigException _) {
      throw refusal(key, "has a value that Kafka's client does not accept");
    }
  }

  private static VarveException refusal(String key, String complaint) {
    return VarveException.badInput("The consumer setting " + BadValue.quote(key) + " " + complaint);
  }

  /** Of a setting that has passed the check. */
  public static boolean hasEffect(String key) {
    return !IGNORED.contains(key) && !FIXED.containsKey(key);
  }

  /** The stream's own settings that are passed to the client. */
  public static Map<String, String> chosen(Map<String, String> settings) {
    Map<String, String> chosen = new TreeMap<>(settings);
    chosen
        .keySet()
        .removeIf(key -> !TUNING.matcher(key).matches() && !SECURITY.matcher(key).matches());
    return chosen;
  }

  /** Whether Kafka's client treats the setting as a password, as it does keys and JAAS lines. */
  public static boolean isPassword(String key) {
    ConfigDef.ConfigKey known = ConsumerConfig.configDef().configKeys().get(key);
    return known != null && known.type == ConfigDef.Type.PASSWORD;
  }

  /** The settings with every value hidden that is not known to be harmless. */
  public static Map<String, String> masked(Map<String, String> settings) {
    Map<String, String> masked = new TreeMap<>(settings);
    masked.replaceAll((key, value) ->
        TUNING.matcher(key).matches() || FIXED.containsKey(key) || key.equals(ALLOW_GAPS)
            ? value
            : HIDDEN);
    return masked;
  }
}
