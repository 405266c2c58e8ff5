/** Takes the literals out of a statement and parses the shape that remains. */
package io.varve.query.sql.parse;
