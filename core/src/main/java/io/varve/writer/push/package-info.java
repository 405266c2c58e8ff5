/** Takes pushed batches from text to acknowledgement. */
package io.varve.writer.push;
