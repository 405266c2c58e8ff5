/**
 * What can be asked of the catalog, and its answers. The log stores these by their simple names.
 */
package io.varve.timeline.command;
