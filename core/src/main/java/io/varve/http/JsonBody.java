package io.varve.http;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.deser.jdk.StringDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads JSON that a person wrote, and words what is wrong with it. Messages never quote a value,
 * because it may be a secret.
 */
public final class JsonBody {
  public static final int MAX_BYTES = 4 << 20;

  private static final int MAX_NAMED = 10;

  private static final ObjectMapper STRICT =
      Mappers.JSON
          .rebuild()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .addModule(new SimpleModule().addDeserializer(String.class, new WholeStrings()))
          .build();

  /** Two strings that differed only in half a character would be stored as one. */
  private static final class WholeStrings extends StringDeserializer {
    @Override
    public @Nullable String deserialize(JsonParser parser, DeserializationContext context) {
      String text = super.deserialize(parser, context);
      if (text != null && !Texts.isWhole(text)) {
        throw VarveException.badInput(
            "The string at %s holds half of a character, as when an emoji is cut in two"
                .formatted(parser.streamReadContext().pathAsPointer()));
      }
      return text;
    }
  }

  private JsonBody() {}

  public static void requireShort(byte[] json) {
    if (json.length > MAX_BYTES) {
      throw new VarveException(ErrorCode.TOO_LARGE, "A JSON body may be at most 4 MiB");
    }
  }

  /** Refuses a definition that would remove some settings without naming them. */
  public static void requireNoneLeftOut(List<String> lost) {
    if (!lost.isEmpty()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "This definition leaves out %s%s. Start from what a GET shows, or give a field as null to remove it"
              .formatted(
                  String.join(", ", lost.subList(0, Math.min(lost.size(), MAX_NAMED))),
                  lost.size() > MAX_NAMED ? " and more" : ""));
    }
  }

  /** No bytes at all read as an empty object. */
  public static <T> T parse(byte[] json, Class<T> type) {
    requireShort(json);
    try {
      T value = json.length == 0 ? STRICT.readValue("{}", type) : STRICT.readValue(json, type);
      if (value == null) {
        throw VarveException.badInput("The body must be an object");
      }
      return value;
    } catch (JacksonException e) {
      throw e.getCause() instanceof VarveException refusal
          ? refusal
          : VarveException.badInput(describe(e));
    }
  }

  private static String describe(JacksonException e) {
    String field = fieldOf(e);
    if (e instanceof UnrecognizedPropertyException unknown) {
      return "Unknown field "
          + field
          + "; the known ones are "
          + listed(unknown.getKnownPropertyIds());
    }
    if (e instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
      return field + " must be " + kindOf(mismatch.getTargetType());
    }
    TokenStreamLocation at = e.getLocation();
    String problem =
        String.valueOf(e.getOriginalMessage()).startsWith("Duplicate")
            ? "A JSON field is given twice"
            : "Malformed JSON";
    return at == null
        ? problem
        : problem + " at line " + at.getLineNr() + ", column " + at.getColumnNr();
  }

  private static String fieldOf(JacksonException e) {
    String path =
        e.getPath().stream()
            .map(s ->
                s.getPropertyName() == null ? "[" + s.getIndex() + "]" : "." + s.getPropertyName())
            .collect(Collectors.joining());
    return path.isEmpty() ? "The body" : "'" + path.replaceFirst("^\\.", "") + "'";
  }

  private static String kindOf(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + listed(Arrays.asList(type.getEnumConstants())).toLowerCase(Locale.ROOT);
    }
    return switch (type.getSimpleName()) {
      case "String", "Path" -> "a string";
      case "Boolean", "boolean" -> "true or false";
      case "Integer", "int", "Long", "long" -> "a whole number";
      default -> Collection.class.isAssignableFrom(type) ? "an array" : "an object";
    };
  }

  private static String listed(@Nullable Collection<?> names) {
    return names == null
        ? "none"
        : names.stream().map(String::valueOf).sorted().collect(Collectors.joining(", "));
  }
}
