/** The store role: answers scans from mapped segment files and from a tail of fresh rows. */
package io.varve.store;
