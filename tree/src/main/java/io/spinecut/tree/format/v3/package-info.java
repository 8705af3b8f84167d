/** Reads chunks. */
package io.spinecut.tree.format.v3;
