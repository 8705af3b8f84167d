/**
 * Describes projections, and rewrites a query on a document into one on its projection. A
 * projection is a document of the same format that has a copy of some rows, nested under their key.
 */
package io.spinecut.query.projection;
