/** Appends: putting one stored document into another by writing only a few chunks anew. */
package io.spinecut.tree.splice;
