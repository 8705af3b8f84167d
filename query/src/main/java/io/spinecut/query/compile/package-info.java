/**
 * Translates a query into a plan of column operators, or refuses it. An expression is evaluated
 * once, symbolically, for all the rows of a {@code Frame} at a time; a path becomes a {@code
 * Route}, which can carry a mask forward or gather values backward.
 */
package io.spinecut.query.compile;
