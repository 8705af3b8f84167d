package io.spinecut.query.analyze;

import static java.util.stream.Collectors.toSet;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Labels.Alternative;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.query.operator.sink.Vocabulary.Declaration;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the name tests that would miss a name because it is written with another prefix of the same
 * namespace. Two prefixes count as such if they are declared alike anywhere in the document.
 */
final class Prefixes {
  private Prefixes() {}

  /** The names with another prefix, and the same local name unless that is null. */
  record Others(NodeKind kind, String prefix, @Nullable String local) implements Predicate<Label> {
    LabelTest toTest() {
      return new LabelTest(Set.of(kind), null, this);
    }

    @Override
    public boolean test(Label label) {
      if (label.kind() != kind || (local != null && !label.name().endsWith(local))) {
        return false;
      }
      String theirs = prefixOf(label);
      return !theirs.equals(prefix)
          && isInNamespace(kind, theirs)
          && (local == null || theirs.length() + local.length() == label.name().length());
    }

    @Override
    public String toString() {
      return new Alternative(kind, null, local) + " except " + new Alternative(kind, prefix, local);
    }
  }

  static List<Misreading> of(Program program, Profile profile) {
    List<Misreading> found = new ArrayList<>();
    Set<NodeTest> seen = new HashSet<>();
    for (Expr.Step step : program.namedSteps()) {
      Alternative name = Labels.of(step.test()).alternatives().getFirst();
      if (name.prefix() instanceof String prefix
          && isInNamespace(name.kind(), prefix)
          && seen.add(step.test())) {
        Others others = new Others(name.kind(), prefix, name.local());
        LabelTest test = others.toTest();
        if (profile.mayOccur(test)) {
          found.add(
              new Misreading(step.position(), List.of(test), it -> verdict(name, others, it)));
        }
      }
    }
    return found;
  }

  /** Those of all the XML names that have been found which a name test can't have. */
  static Stream<String> misleading(Vocabulary.Found found) {
    return found.labels().stream()
        .filter(it -> it.type() == JsonType.NONE && isInNamespace(it.kind(), prefixOf(it)))
        .collect(Collectors.groupingBy(it -> it.name().substring(prefixOf(it).length())))
        .entrySet()
        .stream()
        .filter(it -> it.getValue().size() > 1)
        .flatMap(namesakes ->
            namesakes.getValue().stream().filter(it -> misleads(it, namesakes.getKey(), found)))
        .map(Label::name);
  }

  private static boolean misleads(Label label, String local, Vocabulary.Found found) {
    String prefix = prefixOf(label);
    return verdict(
            new Alternative(label.kind(), prefix, local),
            new Others(label.kind(), prefix, local),
            found)
        .isPresent();
  }

  static boolean mayShareANamespace(Vocabulary.Found found) {
    var all = found.declarations();
    return !all.isComplete()
        || all.stream().map(Declaration::namespace).distinct().count() < all.stream().count();
  }

  /** The default namespace doesn't apply to attributes. */
  private static boolean isInNamespace(NodeKind kind, String prefix) {
    return kind == NodeKind.ELEMENT || !prefix.isEmpty();
  }

  private static String prefixOf(Label label) {
    return label.name().substring(0, label.name().indexOf(':') + 1);
  }

  private static Optional<String> verdict(Alternative name, Others others, Vocabulary.Found found) {
    var declarations = found.declarations();
    Set<String> namespaces =
        declarations.stream()
            .filter(it -> it.prefix().equals(others.prefix) && !it.namespace().isEmpty())
            .map(Declaration::namespace)
            .collect(toSet());
    Set<String> aliases =
        declarations.stream()
            .filter(it -> namespaces.contains(it.namespace()) && !it.prefix().equals(others.prefix))
            .map(Declaration::prefix)
            .collect(toSet());
    Predicate<String> mayBeAlias = prefix -> !declarations.isComplete() || aliases.contains(prefix);
    if (!found.labels().isComplete()) {
      return Optional.of(name + " may also be written with another prefix" + advice(name, others))
          .filter(_ -> !declarations.isComplete() || !aliases.isEmpty());
    }
    return found.labels().stream()
        .filter(others.and(label -> mayBeAlias.test(prefixOf(label))))
        .map(Label::name)
        .min(Comparator.naturalOrder())
        .map(other ->
            "%s would miss %s, which %s in the same namespace%s"
                .formatted(
                    name,
                    other,
                    declarations.isComplete() ? "is" : "may be",
                    advice(name, others)));
  }

  private static String advice(Alternative name, Others others) {
    String any = new Alternative(name.kind(), null, null).toString();
    return others.local == null
        ? ": write %s[starts-with(name(), '%s')] for each prefix that you mean"
            .formatted(any, others.prefix)
        : ": write %s for any prefix, or %s[name() = '%s'] for just this one"
            .formatted(new Alternative(name.kind(), null, others.local), any, name.exactName());
  }
}
