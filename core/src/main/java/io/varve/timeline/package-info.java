/**
 * The rules that decide which rows are visible, as a state machine with no I/O, thread or clock.
 *
 * <p>A {@link io.varve.timeline.catalog.Catalog} answers each {@link
 * io.varve.timeline.command.Command} with an {@link io.varve.timeline.command.Outcome}. Readers
 * hold an immutable {@link io.varve.timeline.Timeline} and advance it by {@link
 * io.varve.timeline.Delta}s. docs/protocol.md is the specification.
 */
package io.varve.timeline;
