/** Values of options, and the error of a wrong one. */
package io.spinecut.cli.option;
