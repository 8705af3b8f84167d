/** Opens a chunk of any version as one of the newest. */
package io.spinecut.tree.format;
