/** Keeps queries from exhausting the heap. */
package io.spinecut.query.memory;
