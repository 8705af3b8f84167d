package io.spinecut.checker;

import io.spinecut.checker.nemesis.Fault;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code spinecut check}. The exit status is 0 if every promise was kept, and 1 if not. */
@Command(
    name = "spinecut check",
    description = "Check the promises against real processes under faults.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      FaultsCommand.class,
      PairsCommand.class,
      StragglersCommand.class,
      OldDiskCommand.class,
      RollbackCommand.class,
      StaleLeaderCommand.class,
      RestoreCommand.class,
      BackupCommand.class,
      ThreeLostCommand.class,
      AppendsCommand.class,
      CrowdCommand.class,
      OverloadCommand.class,
      RacesCommand.class,
      AbsentHoldersCommand.class,
      AbandonedCommand.class,
      LoadCommand.class,
      VerifyCommand.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(run(arguments));
  }

  static int run(String... arguments) {
    return new CommandLine(new Main())
        .registerConverter(
            Fault.class, name -> Fault.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_')))
        .execute(arguments);
  }
}
