/** One class for each command; {@link io.spinecut.cli.command.Commands} lists them. */
package io.spinecut.cli.command;
