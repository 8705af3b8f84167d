/** The commands of the black-box checker. */
package io.spinecut.checker;
