package io.spinecut.query.analyze;

import io.spinecut.query.column.Texts;
import io.spinecut.query.logical.Program;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Output;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A place in a query that doesn't say what its author meant, if the document has certain names.
 * There is one only where the profile can't rule those out, and the first pass then looks for them.
 *
 * @param verdict the cause and the rewrite, if what the tests found calls for them
 */
public record Misreading(
    int position, List<LabelTest> tests, Function<Vocabulary.Found, Optional<String>> verdict) {

  /** The check that refuses a query for the first of its misreadings, if it may have any. */
  public static Optional<Output.Check> check(Program program, Profile profile) {
    boolean json = isJson(profile);
    List<Misreading> all = json ? JsonSlips.of(program, profile) : Prefixes.of(program, profile);
    if (all.isEmpty()) {
      return Optional.empty();
    }
    Vocabulary vocabulary =
        new Vocabulary(all.stream().flatMap(it -> it.tests.stream()).distinct().toList(), !json);
    Operator<Texts> message =
        Operator.local(
            "misreading",
            List.of(),
            List.of(vocabulary),
            frame ->
                Texts.constant(
                    frame.scratch(),
                    first(program, all, frame.get(vocabulary)).getBytes(StandardCharsets.UTF_8)));
    Operator<long[]> failing = Strings.test("not empty", message, text -> text.length() > 0);
    return Optional.of(
        new Output.Check(
            failing,
            Field.of(new Field.StringCase(failing, message)),
            "MISLEADING_PATH",
            cell -> ((Answer.Atom) cell).text()));
  }

  /** A JSON text that is one scalar has no names, and doesn't count. */
  static boolean isJson(Profile profile) {
    LabelTest elements = LabelTest.of(NodeKind.ELEMENT);
    return profile.mayHaveType(elements, JsonType.OBJECT)
        || profile.mayHaveType(elements, JsonType.ARRAY);
  }

  private static String first(Program program, List<Misreading> all, Vocabulary.Found found) {
    return all.stream()
        .flatMap(it ->
            it
                .verdict
                .apply(found)
                .map(text -> text + "\n" + program.source().pointAt(it.position))
                .stream())
        .findFirst()
        .orElse("");
  }
}
