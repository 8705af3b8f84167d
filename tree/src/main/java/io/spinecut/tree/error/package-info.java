/** The failure that users see. */
package io.spinecut.tree.error;
