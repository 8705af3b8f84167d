package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.source.SourceDigest;
import java.security.MessageDigest;

/**
 * Stands for the prolog that a request's slices were read with. The prolog itself may be large.
 *
 * @param splittable whether ranges should be sent side by side
 * @param checkpoint the file that has it
 */
record SavedProlog(ByteString digest, boolean splittable, SavedFile checkpoint) {
  /** Each request holds and saves a copy of its prolog, so a larger one goes by one connection. */
  static final int LARGE_BYTES = 1 << 20;

  /** For work that is committed by the request that saved it, and so is compared with no other. */
  static final SavedProlog UNRECORDED =
      new SavedProlog(ByteString.EMPTY, false, SavedFile.getDefaultInstance());

  static SavedProlog of(ByteString prolog, SavedFile checkpoint) {
    boolean splittable =
        prolog.size() <= LARGE_BYTES && Prolog.fromBytes(prolog.toByteArray()).allowsGuessing();
    MessageDigest digest = SourceDigest.sha256();
    digest.update(prolog.asReadOnlyByteBuffer());
    return new SavedProlog(ByteString.copyFrom(digest.digest()), splittable, checkpoint);
  }
}
