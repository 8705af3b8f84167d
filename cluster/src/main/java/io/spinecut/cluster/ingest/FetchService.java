package io.spinecut.cluster.ingest;

import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import java.util.function.Consumer;

/** Has a worker list sources, or fetch some of their bytes and draft them on its own disk. */
public interface FetchService {
  /**
   * Blocks until the task is done, and may be repeated on any worker. If {@code replies} throws,
   * the task stops.
   */
  void fetch(String address, FetchRequest request, Consumer<FetchReply> replies);
}
