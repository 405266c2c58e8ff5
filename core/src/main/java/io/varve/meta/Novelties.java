package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.Since;
import io.varve.base.VarveException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out of the log whatever is marked as {@link Since} a later protocol than the cluster's.
 * Replicas of two releases would read it differently.
 */
record Novelties(int finalized) {
  /** Fails with {@code CONFLICT} if the value uses any. */
  void refuseIn(Object value) {
    try {
      visit(value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot look into " + value.getClass(), e);
    }
  }

  private void visit(@Nullable Object value) throws ReflectiveOperationException {
    switch (value) {
      case Collection<?> items -> {
        for (Object item : items) {
          visit(item);
        }
      }
      case Map<?, ?> map -> {
        visit(map.keySet());
        visit(map.values());
      }
      case Enum<?> constant ->
          check(constant.getDeclaringClass().getField(constant.name()), constant.name());
      case Record record -> visitComponents(record);
      case null, default -> {}
    }
  }

  private void visitComponents(Record record) throws ReflectiveOperationException {
    check(record.getClass(), record.getClass().getSimpleName());
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Field field = record.getClass().getDeclaredField(component.getName());
      field.setAccessible(true);
      Object part = field.get(record);
      Object unset = Array.get(Array.newInstance(component.getType(), 1), 0);
      if (!Objects.equals(part, unset)) {
        check(component, component.getName());
        visit(part);
      }
    }
  }

  private void check(AnnotatedElement element, String name) {
    Since since = element.getAnnotation(Since.class);
    if (since != null && since.value() > finalized) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "'%s' is new in this release, and stays off until `varve finalize-upgrade`"
              .formatted(name));
    }
  }
}
