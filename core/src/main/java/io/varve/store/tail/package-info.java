/** Fresh rows in memory: live ones, and committed ones that no merge has taken. */
package io.varve.store.tail;
