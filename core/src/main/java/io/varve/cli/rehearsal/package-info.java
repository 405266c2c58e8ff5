/**
 * Work on made-up rows: a writer's first task, and the small cluster that trains the class cache.
 */
@NullMarked
package io.varve.cli.rehearsal;

import org.jspecify.annotations.NullMarked;
