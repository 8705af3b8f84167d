package io.spinecut.query.analyze;

import io.spinecut.query.column.Texts;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names that a query can't write as plain steps without meeting a {@link Misreading}. */
public final class MisleadingNames {
  private static final String ALL = "*";

  /** A longer list counts as all names. */
  private static final int MOST_CHARACTERS = 4_096;

  /** Tests of a label's name. */
  private enum Spelled implements Predicate<Label> {
    WITH_A_PREFIX("[^:]+:[^:]+"),
    LIKE_A_PATH("\\w+(/\\w+){1,2}");

    private final Pattern pattern;

    Spelled(String pattern) {
      this.pattern = Pattern.compile(pattern);
    }

    @Override
    public boolean test(Label label) {
      return pattern.matcher(label.name()).matches();
    }

    LabelTest toTest() {
      return new LabelTest(EnumSet.of(NodeKind.ELEMENT, NodeKind.ATTRIBUTE), null, this);
    }
  }

  private MisleadingNames() {}

  /**
   * A constant for {@link #includes}. It takes a pass, unless the profile rules all such names out.
   */
  public static Operator<Texts> of(Profile profile) {
    boolean hasPrefixes = profile.mayHaveType(Spelled.WITH_A_PREFIX.toTest(), JsonType.NONE);
    if (!hasPrefixes && !profile.mayOccur(Spelled.LIKE_A_PATH.toTest())) {
      return Strings.EMPTY;
    }
    LabelTest test =
        hasPrefixes ? Labels.ELEMENTS.or(Labels.ATTRIBUTES).toTest() : Spelled.LIKE_A_PATH.toTest();
    Vocabulary names = new Vocabulary(List.of(test), hasPrefixes);
    return Operator.local(
        "misleading names",
        List.of(hasPrefixes),
        List.of(names),
        frame ->
            Texts.constant(
                frame.scratch(),
                listed(frame.get(names), hasPrefixes).getBytes(StandardCharsets.UTF_8)));
  }

  public static boolean includes(String listed, String name) {
    return listed.equals(ALL) || listed.contains("/" + name + "/");
  }

  private static String listed(Vocabulary.Found found, boolean hasPrefixes) {
    if (!found.labels().isComplete()) {
      return !hasPrefixes || Prefixes.mayShareANamespace(found) ? ALL : "";
    }
    // It is enough that the later steps of km/h are written otherwise.
    Stream<String> keys =
        found.labels().stream()
            .filter(Spelled.LIKE_A_PATH)
            .flatMap(it -> Stream.of(it.name().split("/", -1)).skip(1));
    String all =
        Stream.concat(keys, Prefixes.misleading(found))
            .distinct()
            .sorted()
            .collect(Collectors.joining("/", "/", "/"));
    return all.length() > MOST_CHARACTERS ? ALL : all;
  }
}
