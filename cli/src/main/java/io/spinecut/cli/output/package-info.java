/** Prints answers, listings and progress. */
package io.spinecut.cli.output;
