/** A node's own process, from its configuration to its end. */
package io.varve.cli.node;
