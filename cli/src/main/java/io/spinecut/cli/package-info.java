/** The command line and the local launcher. */
package io.spinecut.cli;
