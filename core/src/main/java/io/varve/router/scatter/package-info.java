/** Plans a scan on one timeline snapshot, and has each row of it read exactly once by stores. */
package io.varve.router.scatter;
