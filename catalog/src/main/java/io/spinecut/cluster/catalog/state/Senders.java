package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.tree.error.SpinecutException;

/**
 * Shuts out the coordinators of releases that lack the catalog's format. They would misread what it
 * now holds: an append for a whole document, or a limited token for one without limits.
 */
final class Senders {
  private Senders() {}

  static boolean isOutdated(Command command, int format) {
    return command.getSenderFormat() < format && !isOpenToAll(command);
  }

  static SpinecutException refusal() {
    return SpinecutException.unavailable(
        "OLDER_NODES",
        "This coordinator runs an earlier release than the catalog. Upgrade it, or use another.");
  }

  /** What voters and workers send. A worker decides nothing by itself. */
  private static boolean isOpenToAll(Command command) {
    return switch (command.getActionCase()) {
      case TICK, RAISE_FORMAT, ACCEPT_LOSS, LIST_MEMBERS -> true;
      case REGISTER -> command.getRegister().getRole() == Member.Role.WORKER;
      default -> false;
    };
  }
}
