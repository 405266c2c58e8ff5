/** Result rows: ORDER BY, OFFSET and LIMIT in memory that follows the limit, not the input. */
package io.varve.query.exec.rows;
