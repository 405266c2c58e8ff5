/**
 * A node's connection to metadata: finding the leader, keeping a session, following the timeline.
 */
package io.varve.cluster.link;
