/** Puts a plan's operators into passes, and runs the passes on tiles, pieces and the skeleton. */
package io.spinecut.query.engine;
