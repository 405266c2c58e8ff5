/** The metadata service as other roles see it, and the calls that its replicas answer. */
package io.varve.cluster.metadata;
