/**
 * The worker role: background merges, compaction and SQL jobs, and the parts of outside replaces.
 */
package io.varve.worker;
