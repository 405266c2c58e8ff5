/**
 * A replicated log of opaque entries: Apache Ratis for consensus, and a witness in object storage
 * that keeps emptied or rolled-back replicas from losing what was acknowledged.
 */
package io.varve.meta.log;
