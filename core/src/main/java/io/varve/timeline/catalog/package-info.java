/**
 * The state machine: one class of rules for each kind of command. They share a package with the
 * state, so that nothing else can change it.
 */
package io.varve.timeline.catalog;
