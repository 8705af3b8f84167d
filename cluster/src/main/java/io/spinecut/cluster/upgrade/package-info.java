/** Lets a cluster run on two neighbouring releases while its nodes are upgraded one by one. */
package io.spinecut.cluster.upgrade;
