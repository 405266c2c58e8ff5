/** Postgres's types and error codes, and how its protocol spells values. */
package io.varve.router.postgres.types;
