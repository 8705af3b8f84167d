package io.spinecut.tree.splice;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.spine.Manifest;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs a {@link Survey} wherever the chunks are. */
public interface Surveyor {
  int MOST_AT_ONCE = 64;

  /** What each of some chunks has. */
  List<Survey.Findings> run(List<Integer> chunks, Survey survey);

  /** False while a worker runs a release that has no surveys. */
  default boolean isReady() {
    return true;
  }

  /** Goes through chunks, more and more at once, until it has found enough. */
  default Survey.Findings search(
      List<Integer> chunks, Survey survey, Predicate<Survey.Findings> isEnough) {
    Survey.Findings found = Survey.Findings.none();
    for (int from = 0, to; from < chunks.size() && !isEnough.test(found); from = to) {
      to = Math.min(chunks.size(), from + Math.min(from + 1, MOST_AT_ONCE));
      run(chunks.subList(from, to), survey).forEach(found::add);
    }
    return found;
  }

  /**
   * Those of some names under which a document has numbers or Booleans that are no cells of its own
   * columns of CSV. It reads chunks only for a name that the census doesn't list in full.
   *
   * @param firstChunk the number that the document's first chunk has here
   */
  default Set<String> typedNames(Collection<String> names, Manifest document, int firstChunk) {
    if (names.isEmpty()) {
      return Set.of();
    }
    Set<String> listed =
        document.csvColumns().otherNames(document.description(), JsonType.NUMBER, JsonType.BOOLEAN);
    Set<String> typed = new HashSet<>();
    Set<Survey.Name> doubtful = new HashSet<>();
    for (String name : names) {
      LabelTest test = LabelTest.named(NodeKind.ELEMENT, name);
      if (listed.contains(name)) {
        typed.add(name);
      } else if (!document.csvColumns().byName().containsKey(name)
          && (document.profile().mayHaveType(test, JsonType.NUMBER)
              || document.profile().mayHaveType(test, JsonType.BOOLEAN))) {
        doubtful.add(new Survey.Name(NodeKind.ELEMENT, name));
      }
    }
    List<Integer> chunks =
        IntStream.range(0, document.skeleton().size())
            .mapToObj(piece -> firstChunk + document.chunkOf(piece))
            .distinct()
            .toList();
    var found = search(chunks, new Survey(doubtful, false), it -> it.typed().containsAll(doubtful));
    typed.addAll(found.typed().stream().map(Survey.Name::name).collect(Collectors.toSet()));
    return Set.copyOf(typed);
  }
}
