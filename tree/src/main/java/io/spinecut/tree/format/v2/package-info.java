/** The frozen reader of chunk versions 1 and 2. It decodes tiles to rows, only to convert them. */
package io.spinecut.tree.format.v2;
