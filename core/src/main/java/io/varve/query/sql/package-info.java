/**
 * Turns Druid-dialect SQL into plans. A lexer takes the literals out, Calcite parses the remaining
 * shape, and a binder makes a template of it that later queries of that shape only fill in.
 */
package io.varve.query.sql;
