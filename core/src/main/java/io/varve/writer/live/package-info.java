/** Holds fresh rows until the stores have taken them. */
package io.varve.writer.live;
