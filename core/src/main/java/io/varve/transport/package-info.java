/** Sockets, I/O threads and TLS, shared by RPC and HTTP. */
package io.varve.transport;
