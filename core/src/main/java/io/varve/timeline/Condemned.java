package io.varve.timeline;

/** An object that may be deleted. Confirm its number with {@link Command.ConfirmDeleted}. */
public record Condemned(long number, String key) {}
