package io.spinecut.query;

import java.util.List;

/**
 * One round of work on the chunks.
 *
 * @param number 1, 3, 5 and so on: the even supersteps run in the driver
 * @param shared what every task needs, to be sent once to each worker
 * @param tasks at most one for each chunk
 */
public record Superstep(int number, byte[] shared, List<Task> tasks) {
  /** The work on the pieces of one chunk. */
  public record Task(int chunk, byte[] input) {}
}
