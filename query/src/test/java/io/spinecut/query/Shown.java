package io.spinecut.query;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.LocalSet;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.stream.Collectors;

/** Answers on one line, in which a value's type shows. */
final class Shown {
  private Shown() {}

  static LocalSet document(Format format, String text) {
    return LocalSet.of(LocalIngest.inMemory(text, IngestOptions.of(format).withChunkBytes(64)));
  }

  static String answer(String query, LocalSet read) {
    var executor = new SerialExecutor(read.chunks());
    return switch (Query.parse(query).run(read.layout(), Page.FIRST, executor).answer()) {
      case Answer.Scalar(Answer.Atom value) -> cell(value);
      case Answer.Table table ->
          table.rows().stream()
              .flatMap(List::stream)
              .map(Shown::cell)
              .collect(Collectors.joining(" "));
    };
  }

  /** The same, or "error", its code and its message. */
  static String outcome(String query, LocalSet read) {
    try {
      return answer(query, read);
    } catch (SpinecutException e) {
      return "error " + e.code() + ": " + e.getMessage();
    }
  }

  private static String cell(Answer.Cell cell) {
    return switch (cell) {
      case Answer.Node node -> node.jsonType() + ":" + node.text();
      case Answer.Atom atom ->
          atom.type() == Answer.Type.STRING ? "'" + atom.text() + "'" : atom.text();
    };
  }
}
