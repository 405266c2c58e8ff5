/** Reads statements as Postgres spells them, and translates queries into Varve's SQL. */
package io.varve.router.postgres.dialect;
