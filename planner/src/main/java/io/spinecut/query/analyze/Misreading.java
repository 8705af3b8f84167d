package io.spinecut.query.analyze;

import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A place in a query that doesn't say what its author meant, if the document has certain names.
 * There is one only where the profile can't rule those out.
 *
 * @param verdict the cause and the rewrite, if what the tests found calls for them
 */
public record Misreading(
    int position, List<LabelTest> tests, Function<Vocabulary.Found, Optional<String>> verdict) {
  /** One that refuses nothing. A search for other prefixes gathers every declaration too. */
  public static Misreading findingNamespaces(Consumer<Vocabulary.Found> receiver) {
    return new Misreading(
        0,
        List.of(new Prefixes.Others(NodeKind.ELEMENT, "", "xmlns").toTest()),
        found -> {
          receiver.accept(found);
          return Optional.empty();
        });
  }
}
