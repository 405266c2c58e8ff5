/** A router's endpoints for tables, replaces, jobs and the state of the cluster. */
package io.varve.router.api;
