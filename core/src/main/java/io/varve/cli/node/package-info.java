/** A node's own process, from its configuration to its warm-up. */
package io.varve.cli.node;
