/**
 * What the roles share: a node's configuration, its metadata client, and the calls between roles.
 */
package io.varve.cluster;
