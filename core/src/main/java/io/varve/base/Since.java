package io.varve.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record, a component, an enum constant or a call that the previous release does not know.
 * The metadata leader refuses a command that uses one until the upgrade is finalized.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Since {
  /** The {@link Version#PROTOCOL} that brought it. */
  int value();
}
