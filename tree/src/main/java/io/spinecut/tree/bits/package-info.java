/** Bytes, masks and bit planes, which know nothing of documents. */
package io.spinecut.tree.bits;
