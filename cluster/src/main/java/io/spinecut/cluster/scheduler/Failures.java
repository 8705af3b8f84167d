package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.proto.Failure;
import io.spinecut.tree.error.SpinecutException;

/** A {@link SpinecutException} as part of a message. */
public final class Failures {
  /** The code for a suspect task that has ended its own process too. */
  public static final String ENDS_ITS_PROCESS = "TASK_ENDS_ITS_PROCESS";

  /** The code with which a worker whose process is ending gives up the calls that were running. */
  static final String WORKER_CRASHED = "WORKER_CRASHED";

  private Failures() {}

  /** Whether a connection broke, as it does when its worker dies. */
  static boolean isBreak(SpinecutException cause) {
    return cause.code().equals("NODE_UNREACHABLE");
  }

  public static Failure encode(SpinecutException error) {
    return Failure.newBuilder()
        .setKind(error.kind().name())
        .setCode(error.code())
        .setMessage(String.valueOf(error.getMessage()))
        .build();
  }

  public static SpinecutException decode(Failure failure) {
    return new SpinecutException(
        SpinecutException.Kind.valueOf(failure.getKind()), failure.getCode(), failure.getMessage());
  }
}
