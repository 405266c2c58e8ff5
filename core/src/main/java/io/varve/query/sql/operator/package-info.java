/** The plan of a statement as typed operators, and the rules that rewrite it. Nothing here runs. */
package io.varve.query.sql.operator;
