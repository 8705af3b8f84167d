package io.spinecut.cluster.node;

import java.net.URI;
import java.util.Optional;

/** A running node of any role. */
@SuppressWarnings("DoNotCallSuggester")
public final class Node implements AutoCloseable {
  private Node() {}

  /**
   * Prepares the folder of one of a new cluster's first catalog nodes. It is done once, on purpose,
   * because an empty folder may also be a lost disk. Does nothing for other roles.
   */
  public static void bootstrap(NodeConfig config) {
    throw new UnsupportedOperationException();
  }

  /** Returns once the node listens. It finds the catalog in the background. */
  public static Node start(NodeConfig config) {
    throw new UnsupportedOperationException();
  }

  /** Runs a node until the process is told to stop. */
  public static void run(NodeConfig config) {
    throw new UnsupportedOperationException();
  }

  public Optional<URI> apiUrl() {
    return Optional.empty();
  }

  @Override
  public void close() {}
}
