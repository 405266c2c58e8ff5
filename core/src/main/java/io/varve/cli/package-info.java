/** The {@code varve} command: runs a node, or a whole cluster on one machine. */
package io.varve.cli;
