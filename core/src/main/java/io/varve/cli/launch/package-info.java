/** Starts, sizes and stops the processes of a cluster on this machine. */
package io.varve.cli.launch;
