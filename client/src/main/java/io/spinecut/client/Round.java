package io.spinecut.client;

/**
 * How far the cluster has come in making one document from another.
 *
 * @param upload {@linkplain SpinecutClient#abort aborting} it calls the work off
 * @param stage reading, matching, ranking, placing, writing or sealing
 * @param tasks of this round, or 0 if they aren't counted
 */
public record Round(String upload, String stage, long number, long tasks, long doneTasks) {
  static Round of(JsonObject reply) {
    JsonObject progress = reply.object("progress");
    return new Round(
        reply.text("upload"),
        progress.text("stage"),
        progress.count("round"),
        progress.count("tasks"),
        progress.count("doneTasks"));
  }
}
