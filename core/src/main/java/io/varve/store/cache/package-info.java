/** Local copies of committed segments, checked before they are read. */
package io.varve.store.cache;
