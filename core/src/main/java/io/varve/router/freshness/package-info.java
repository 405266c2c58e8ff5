/**
 * Gives each answer its age, from what writers have seen of Kafka. Nothing here is told that a
 * stream is late: an age grows by itself until there is evidence against it.
 */
package io.varve.router.freshness;
