/** Programs that the launch script runs once for each build, so that commands start fast. */
package io.spinecut.cli.startup;
