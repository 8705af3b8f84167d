/**
 * A plain interpreter of queries over a tree in memory, written to be read against the standard.
 *
 * <p>It shares the parser and the types of answers with the engine, and nothing else. Documents are
 * read by Woodstox and Jackson. It may take quadratic time, but never recurses on their depth.
 */
package io.spinecut.reference.evaluator;
