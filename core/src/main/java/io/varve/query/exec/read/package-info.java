/** Reading as little as a query allows: projections, seeks by key and time, and zone maps. */
package io.varve.query.exec.read;
