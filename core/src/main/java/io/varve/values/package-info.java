/** Reads and spells single values: numbers, JSON and arrays. Input and SQL share these rules. */
package io.varve.values;
