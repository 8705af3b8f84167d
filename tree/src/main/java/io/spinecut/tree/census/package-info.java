/** What is counted of a version as it is written. */
package io.spinecut.tree.census;
