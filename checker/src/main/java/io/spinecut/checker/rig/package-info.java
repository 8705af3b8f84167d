/** Machines made of real processes, and what can be seen on their disks. */
package io.spinecut.checker.rig;
