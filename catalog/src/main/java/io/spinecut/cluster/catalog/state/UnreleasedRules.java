package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Upload;

/**
 * Stops a voter at a log of build d4ca42f7. That was never released, and gave format 3 to other
 * rules, so its log would replay to another state. This changes nothing in the store.
 */
final class UnreleasedRules {
  private final Timeline timeline;

  /** Later builds give each upload a revision when it is used, and read lists in pages. */
  private boolean showsLaterBuild;

  private boolean showsWholeList;

  UnreleasedRules(Timeline timeline, Table<Upload> uploads) {
    this.timeline = timeline;
    // No entry of the old log follows a backup.
    if (isFormatThree() && !timeline.isRestored()) {
      boolean[] begun = {false};
      uploads.scanFrom(
          "",
          (_, upload) -> {
            begun[0] |= upload.getBegunRevision() > 0;
            showsLaterBuild = upload.getUsedRevision() > 0;
            return !showsLaterBuild;
          });
      refuseIf(begun[0] && !showsLaterBuild);
    }
  }

  /** The rules first differ at an upload. A coordinator lists the tokens before that. */
  void check(Command command) {
    if (command.getSenderFormat() == 0) {
      showsLaterBuild |= command.hasAfter();
      showsWholeList |=
          command.hasListTokens() || command.hasListDocuments() || command.hasListVersions();
      refuseIf(isFormatThree() && command.hasBeginUpload() && showsWholeList && !showsLaterBuild);
    }
  }

  /**
   * Call it before a result takes effect. That build may have accepted what these rules refuse as
   * overtaken or closed, and until such a refusal both builds have the same versions.
   */
  void check(Command command, Result result) {
    if (isFormatThree() && command.getSenderFormat() == 0 && !showsLaterBuild) {
      String code = result.getRefusal().getCode();
      refuseIf(code.equals(Refusals.OVERTAKEN) || code.equals("UPLOAD_CLOSED"));
    }
  }

  private boolean isFormatThree() {
    return timeline.format() == Conventions.GUARDED_FORMAT;
  }

  private static void refuseIf(boolean shown) {
    if (shown) {
      throw new IllegalStateException(
          "The catalog's log may follow the rules of the unreleased build d4ca42f7. Start the build"
              + " that last ran here, run 'spinecut catalog backup', and restore that with this"
              + " release");
    }
  }
}
