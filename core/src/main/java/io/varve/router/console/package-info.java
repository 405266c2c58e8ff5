/** The web console: its files, and the bounded views of the timeline that it draws. */
package io.varve.router.console;
