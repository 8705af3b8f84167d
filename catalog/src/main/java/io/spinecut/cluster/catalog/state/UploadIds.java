package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.security.Tokens;
import java.util.Optional;

/**
 * An upload's ID names its folders on the workers, and is all that is left of it once a restored
 * catalog has forgotten it. So it tells its document: after its random digits come a digest of
 * those and the document's name, and a mark that IDs from before 0.7.0 lack.
 */
public final class UploadIds {
  private static final int RANDOM_DIGITS = 18;
  private static final int DIGEST_DIGITS = 8;
  private static final String MARK = "0d0c00";
  private static final int LENGTH = RANDOM_DIGITS + DIGEST_DIGITS + MARK.length();

  /** A result's ID is at least so long, and no version's is, whatever its suffixes. */
  private static final int RESULT_LENGTH = 48;

  private UploadIds() {}

  /** A projection's upload counts as its document's. */
  public static String of(String document, String randomDigits) {
    String random = randomDigits.substring(0, RANDOM_DIGITS);
    String digest = Tokens.hash(random + ProjectionName.ownerOf(document));
    return random + digest.substring(0, DIGEST_DIGITS) + MARK;
  }

  /** Whether the upload, or what it was converted from, is of the document, if its ID tells. */
  public static Optional<Boolean> isOf(String id, String document) {
    return !isOfResult(id) && id.startsWith(MARK, LENGTH - MARK.length())
        ? Optional.of(id.startsWith(of(document, id)))
        : Optional.empty();
  }

  public static boolean isOfResult(String id) {
    return id.length() >= RESULT_LENGTH;
  }
}
