/** The calls between routers, stores, writers and workers, and their messages. */
package io.varve.cluster.api;
