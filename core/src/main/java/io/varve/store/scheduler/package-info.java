/** Shares a store's cores among scans. */
package io.varve.store.scheduler;
