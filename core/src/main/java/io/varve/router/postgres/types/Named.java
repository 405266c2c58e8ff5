package io.varve.router.postgres.types;

/**
 * A value of a type such as {@code regclass}: it compares as its number, and prints as its name.
 */
public record Named(long oid, String name) {}
