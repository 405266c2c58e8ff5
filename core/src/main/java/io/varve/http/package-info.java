/** The HTTP server of every node: routes, access control and error bodies. */
package io.varve.http;
