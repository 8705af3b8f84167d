/** Lists of strings in their stored forms, which are compared and searched without decoding. */
package io.spinecut.tree.text;
