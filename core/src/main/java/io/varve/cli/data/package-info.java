/** The commands that query, load and export through a router. */
package io.varve.cli.data;
