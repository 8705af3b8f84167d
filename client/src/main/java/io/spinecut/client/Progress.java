package io.spinecut.client;

/** How far a running query has come. {@code doneTasks} of {@code tasks} are of this superstep. */
public record Progress(boolean queued, long superstep, long tasks, long doneTasks, long millis) {
  static Progress of(JsonObject json) {
    return new Progress(
        json.flag("queued"),
        json.count("superstep"),
        json.count("tasks"),
        json.count("doneTasks"),
        json.count("millis"));
  }
}
