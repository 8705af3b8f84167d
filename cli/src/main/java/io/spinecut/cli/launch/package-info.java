/** Starts, stops and disturbs node processes on this host. */
package io.spinecut.cli.launch;
