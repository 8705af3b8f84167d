package io.spinecut.cluster.ingest;

import io.spinecut.cluster.ingest.proto.ExtractRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.SealRequest;
import io.spinecut.cluster.ingest.proto.TokenizeRequest;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The computing that other nodes ask of a worker during an ingest. Every call blocks, is a pure
 * function of its request, and may be repeated on any worker.
 */
public interface IngestService {
  /** Tokenizes a slice, and returns once its draft is durable on the target. */
  Product tokenize(TokenizeRequest request, List<ByteBuffer> payload);

  /**
   * One run of a draft that this worker has, from the start of an array that the caller may
   * recycle. The run carries its own checksums.
   */
  ByteBuffer extract(ExtractRequest request);

  /** Gathers a chunk's runs, and returns once the sealed chunk is durable on the target. */
  Product seal(SealRequest request);

  /** Reaches the service of any worker. */
  interface Network {
    IngestService ingest(String address);
  }
}
