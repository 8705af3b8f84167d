package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Texts;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentName;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All rows of some of a query's documents. It rules out the pieces of the others. */
public final class InDocuments extends Operator<long[]> {
  private final BitSet documents;

  /** The name is null for the query's own document. */
  public InDocuments(DocumentList list, @Nullable DocumentName name) {
    super(Scope.DOCUMENT, "in", List.of(Objects.toString(name, "the query's document")), List.of());
    documents = list.find(name);
  }

  public InDocuments(List<Integer> indexes) {
    super(Scope.DOCUMENT, "in", List.of(indexes), List.of());
    documents = new BitSet();
    indexes.forEach(documents::set);
  }

  /** The name of each row's document. */
  public static Operator<Texts> names(DocumentList list) {
    return Nodes.stored(
        "name of the document",
        List.of(),
        frame ->
            Texts.constant(
                frame.scratch(),
                list.entries().get(frame.document()).name().getBytes(StandardCharsets.UTF_8)));
  }

  /** Their indexes, which must not be changed. When the query runs there is at least one. */
  public BitSet documents() {
    return documents;
  }

  @Override
  public long[] evaluate(Frame frame) {
    return isRuledOut(frame) ? frame.scratch().none() : frame.scratch().all();
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    return !documents.get(frame.document());
  }
}
