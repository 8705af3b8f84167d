/** What each chunk may hold, so that a query can leave some out without opening them. */
package io.spinecut.tree.range;
