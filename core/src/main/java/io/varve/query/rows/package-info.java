/** Operators on whole results that are in memory: hash joins, lookups and windows. */
package io.varve.query.rows;
