/** Turns tokens into drafts, and seals drafts into chunks. */
package io.spinecut.tree.write;
