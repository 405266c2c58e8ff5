/** Grouping: a flat hash table of keys, and each aggregate's state in arrays indexed by group. */
package io.varve.query.exec.group;
