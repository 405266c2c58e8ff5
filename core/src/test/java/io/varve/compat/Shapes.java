package io.varve.compat;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.rpc.Method;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.platform.commons.support.ReflectionSupport;
import tools.jackson.databind.annotation.JsonSerialize;

/** Finds the facts of calls, and of every record and enum that can be reached from some types. */
final class Shapes {
  private static final String CALLS = "calls";

  private final List<Fact> facts = new ArrayList<>(List.of(new Fact(CALLS)));
  private final Set<Class<?>> seen = new HashSet<>();

  private Shapes() {}

  /**
   * @param exact the types that all nodes must understand alike, so that none may skip a component
   * @param apis classes whose constants may be calls
   */
  static List<Fact> of(List<Class<?>> exact, List<Class<?>> apis) {
    Shapes shapes = new Shapes();
    exact.forEach(type -> shapes.visit(type, true));
    apis.stream()
        .flatMap(api -> Stream.of(api.getDeclaredFields()))
        .filter(field -> field.getType() == Method.class && Modifier.isStatic(field.getModifiers()))
        .forEach(shapes::addCall);
    return shapes.facts;
  }

  private void addCall(Field field) {
    var call =
        (Method<?, ?>)
            ReflectionSupport.tryToReadFieldValue(field, null).toOptional().orElseThrow();
    Type[] types = ((ParameterizedType) field.getGenericType()).getActualTypeArguments();
    String line = "call %s %s -> %s".formatted(call.name(), nameOf(types[0]), nameOf(types[1]));
    facts.add(new Fact(line, CALLS, field, null));
    Stream.of(types).forEach(type -> visit(type, false));
  }

  private void visit(Type type, boolean exact) {
    if (type instanceof ParameterizedType generic) {
      visit(generic.getRawType(), exact);
      Stream.of(generic.getActualTypeArguments()).forEach(each -> visit(each, exact));
    } else if (type instanceof Class<?> array && array.isArray()) {
      visit(array.componentType(), exact);
    } else if (type instanceof Class<?> own
        && own.getName().startsWith("io.varve.")
        && !List.class.isAssignableFrom(own)
        && seen.add(own)) {
      add(own, exact);
    }
  }

  private void add(Class<?> type, boolean exact) {
    if (!type.isRecord() && !type.isEnum() && !type.isSealed()) {
      Stream.of(type.getDeclaredFields())
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .forEach(field -> visit(field.getGenericType(), exact));
      return;
    }
    String family =
        Stream.of(type.getInterfaces())
            .filter(Class::isSealed)
            .map(Shapes::lineOf)
            .findFirst()
            .orElse(null);
    facts.add(new Fact(lineOf(type), family, type, null));
    if (type.isEnum()) {
      List<Field> constants = Stream.of(type.getFields()).filter(Field::isEnumConstant).toList();
      for (Field constant : constants) {
        String line =
            "constant %s.%s at %d"
                .formatted(nameOf(type), constant.getName(), constants.indexOf(constant));
        facts.add(new Fact(line, lineOf(type), constant, null));
      }
    } else if (type.isRecord()) {
      RecordComponent[] components = type.getRecordComponents();
      for (int place = 0; place < components.length; place++) {
        addComponent(type, components[place], place, exact);
      }
    } else {
      Stream.of(type.getPermittedSubclasses()).forEach(kind -> visit(kind, exact));
    }
  }

  private void addComponent(Class<?> type, RecordComponent component, int place, boolean exact) {
    boolean byPlace =
        type.isAnnotationPresent(JsonFormat.class) || type.isAnnotationPresent(JsonSerialize.class);
    String line =
        "field %s.%s %s%s%s"
            .formatted(
                nameOf(type),
                component.getName(),
                nameOf(component.getGenericType()),
                encodingOf(component.getAccessor()),
                byPlace ? " at " + place : "");
    if (byPlace) {
      facts.add(new Fact(line, lineOf(type), component, "its record is read by position"));
    } else if (exact) {
      facts.add(new Fact(line, lineOf(type), component, ifAlwaysWritten(component)));
    } else {
      facts.add(new Fact(line));
    }
    visit(component.getGenericType(), exact);
  }

  private static @Nullable String ifAlwaysWritten(RecordComponent component) {
    var needed =
        component.getType().isPrimitive()
            ? JsonInclude.Include.NON_DEFAULT
            : JsonInclude.Include.NON_NULL;
    JsonInclude given = component.getAccessor().getAnnotation(JsonInclude.class);
    return given != null && given.value() == needed
        ? null
        : "it is written even when unset, so it needs @JsonInclude(" + needed + ")";
  }

  private static String lineOf(Class<?> type) {
    return "type " + nameOf(type) + encodingOf(type);
  }

  private static String nameOf(Type type) {
    return type.getTypeName().replaceAll("io\\.varve\\.|java\\.\\w+\\.", "");
  }

  private static String encodingOf(AnnotatedElement element) {
    return Stream.of(element.getAnnotations())
        .filter(each -> each.annotationType().getSimpleName().startsWith("Json"))
        .map(Shapes::describe)
        .sorted()
        .collect(joining());
  }

  /** Without its defaults, of which a later Jackson may have more. */
  private static String describe(Annotation annotation) {
    return Stream.of(annotation.annotationType().getDeclaredMethods())
        .flatMap(option ->
            Stream.ofNullable(ReflectionSupport.invokeMethod(option, annotation))
                .filter(value -> !Objects.deepEquals(value, option.getDefaultValue())))
        .map(value -> value instanceof Object[] many ? List.of(many).toString() : value.toString())
        .sorted()
        .collect(joining(",", " @" + annotation.annotationType().getSimpleName() + "(", ")"));
  }
}
