/** The router's SQL endpoints: Druid's HTTP API and result formats, JDBC, and system tables. */
package io.varve.router.sql;
