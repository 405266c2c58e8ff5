/** What merges and jobs share: fetching segments, dividing the work, and uploading the results. */
package io.varve.worker.rewrite;
