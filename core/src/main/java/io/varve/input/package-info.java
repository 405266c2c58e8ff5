/** Turns users' JSON, NDJSON and CSV into rows, or into a message that names what is wrong. */
package io.varve.input;
