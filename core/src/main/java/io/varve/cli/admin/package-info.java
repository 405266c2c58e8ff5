/** The commands that run, back up and repair a cluster. */
package io.varve.cli.admin;
