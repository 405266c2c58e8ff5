/** The relations of pg_catalog and information_schema, and an interpreter for queries on them. */
package io.varve.router.postgres.catalog;
