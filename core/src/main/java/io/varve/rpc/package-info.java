/** Binary calls between nodes, multiplexed on long-lived connections. */
package io.varve.rpc;
