/** Runs other programs. */
package io.spinecut.checker.system;
