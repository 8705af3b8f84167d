package io.spinecut.query.lower;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.tree.error.SpinecutException;

/**
 * A Jazzer target: any text is answered or refused, and nothing else is thrown.
 * docs/internals/extending.md says how to run it.
 */
public final class QueryFuzzTarget {
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          "<a w='1'>x<b w='2' k='y'>3</b><!--c--><a><b w='-1.5'/>é</a></a>",
          IngestOptions.of(Format.XML).withChunkBytes(30).withThreads(1));

  private QueryFuzzTarget() {}

  public static void fuzzerTestOneInput(byte[] query) {
    try {
      var _ = Answers.run(new String(query, UTF_8), DOCUMENT);
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.INVALID) {
        throw e;
      }
    }
  }
}
