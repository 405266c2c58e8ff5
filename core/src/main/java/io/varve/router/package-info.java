/** The router role: the HTTP face of a cluster. It holds no durable state. */
package io.varve.router;
