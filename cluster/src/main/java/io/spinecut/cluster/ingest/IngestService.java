package io.spinecut.cluster.ingest;

import io.spinecut.cluster.ingest.proto.ConvertRequest;
import io.spinecut.cluster.ingest.proto.ExtractRequest;
import io.spinecut.cluster.ingest.proto.ProbeRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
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

  /**
   * Writes an old chunk in the newest format, and returns once that is durable on the target and
   * has been read back with the same nodes.
   */
  Product convert(ConvertRequest request);

  /** Looks for a node in a chunk. The report is empty if there is none. */
  Product probe(ProbeRequest request);

  /** Makes a chunk from parts of others, and returns once it is durable on the target. */
  Product rewrite(RewriteRequest request);

  /** Reaches the service of any worker. */
  interface Network {
    IngestService ingest(String address);
  }
}
