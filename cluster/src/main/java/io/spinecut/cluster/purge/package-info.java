/** Purges: making what only earlier versions of a document held unreadable on every node. */
package io.spinecut.cluster.purge;
