/** What a query stage computes, as immutable values that can be sent to another node. */
package io.varve.query.plan;
