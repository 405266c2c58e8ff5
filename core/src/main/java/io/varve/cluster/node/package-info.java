/** What every process has, whatever its role: configuration, credentials, sockets and storage. */
package io.varve.cluster.node;
