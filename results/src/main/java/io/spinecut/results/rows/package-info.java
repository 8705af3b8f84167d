/** The rows of a result as bytes: cells, sort keys, and what a column holds. */
package io.spinecut.results.rows;
