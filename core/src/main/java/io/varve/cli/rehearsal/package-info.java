/**
 * Work on made-up rows: a writer's first task, and a small cluster, which also trains the class
 * cache.
 */
@NullMarked
package io.varve.cli.rehearsal;

import org.jspecify.annotations.NullMarked;
