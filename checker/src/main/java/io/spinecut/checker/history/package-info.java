/** The record of a run. */
package io.spinecut.checker.history;
