/**
 * A whole cluster on one thread in virtual time: the real catalog, tasks, workers, stores and
 * routers, under seeded faults, with every promise checked by name.
 */
package io.varve.sim;
