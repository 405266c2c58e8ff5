/** How columns, dictionaries, key directories and rollups are laid out in a segment file. */
package io.varve.segment.format;
