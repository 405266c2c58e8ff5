/** Bound queries and their sources: tables, joins and unions, and the templates made of them. */
package io.varve.query.sql.relation;
