/**
 * Makes a tree of rows that name their parents, by an Euler tour and list ranking. {@link
 * io.spinecut.cluster.nest.Nesting} drives the rounds, and the other classes are their tasks.
 */
package io.spinecut.cluster.nest;
