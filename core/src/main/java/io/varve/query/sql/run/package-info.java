/** Runs plans, on routers and on workers, by lowering their operators to stages of the engine. */
package io.varve.query.sql.run;
