/** The spine cut: which runs meet in which chunk, and the manifest that lists the pieces. */
package io.spinecut.tree.spine;
