/** The chunk format, the spine-cut planner and the skeleton. */
package io.spinecut.tree;
