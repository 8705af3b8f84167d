/** Checks a history against each promise. */
package io.spinecut.checker.verify;
