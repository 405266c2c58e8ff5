/** What a stream task needs from a partitioned log, apart from any one client of it. */
package io.varve.writer.source;
