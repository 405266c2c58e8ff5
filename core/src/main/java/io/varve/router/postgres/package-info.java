/** The Postgres protocol: connections, sessions, and their statements and cursors. */
package io.varve.router.postgres;
