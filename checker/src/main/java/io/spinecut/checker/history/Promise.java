package io.spinecut.checker.history;

import java.util.Locale;

/** What a history is checked for. docs/reference/promises.md states each in full. */
public enum Promise {
  DURABLE,
  EXACT,
  FRESH,
  ONCE,
  ONLY_RETRYABLE_ERRORS,
  NO_SECOND_VERSION,
  ONE_SOURCE,
  NO_LOST_UPDATE,
  APPENDS_ADD_UP,
  NO_LATE_CHANGE,
  BACK_TO_THREE_COPIES,
  RECOVERS_UNATTENDED,
  ONLY_LOST_TASKS_RUN_AGAIN,
  REMOVED_FILES_ARE_FREED,
  FAIR_ADMISSION,
  NO_COLLAPSE,
  DEADLINES_HOLD,
  OPERATIONS_END,
  RESTORE_IS_SAFE,
  NO_SILENT_ROLLBACK,
  TOKENS_HOLD,
  CONVERSION_ENDS,
  RESULTS_LAST,
  GROUPS_ARE_FREED,
  PURGES_HOLD,
  BACKUPS_HOLD,
  /** The checker's own: a run whose faults missed, or that did no work, proves nothing. */
  RUN_IS_MEANINGFUL;

  public String title() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
