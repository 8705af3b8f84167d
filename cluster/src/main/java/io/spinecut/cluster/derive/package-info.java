/**
 * Makes one document from another, on the workers: {@code nest} and {@code query --into}. A query
 * stores its rows, rounds of tasks turn those into drafts, and the rest is an ingest's.
 */
package io.spinecut.cluster.derive;
