/** The tables that a statement may name, and the chains of stages that read them. */
package io.varve.query.sql.relation;
