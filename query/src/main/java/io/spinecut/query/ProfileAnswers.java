package io.spinecut.query;

import io.spinecut.tree.DocumentList;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.UnquotedStrings;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The few answers that a plan needed of a document's profile, in the order first asked. They stand
 * in for the profile on a worker, which asks the same questions.
 */
final class ProfileAnswers implements Profile {
  private final Map<List<?>, Object> known = new HashMap<>();

  /** Has a profile write its answer, or passes over that, and returns where to read it. */
  private final Function<BiConsumer<Profile, ByteWriter>, ByteReader> answerer;

  private final long deepest;

  private ProfileAnswers(
      long deepest, Function<BiConsumer<Profile, ByteWriter>, ByteReader> answerer) {
    this.deepest = deepest;
    this.answerer = answerer;
  }

  static Profile recording(Profile profile, long deepest, ByteWriter answers) {
    return new ProfileAnswers(
        deepest,
        question -> {
          int start = answers.size();
          question.accept(profile, answers);
          return new ByteReader(answers.array(), start);
        });
  }

  static Profile replaying(byte[] answers) {
    ByteReader in = new ByteReader(answers, 0);
    return new ProfileAnswers(Long.MAX_VALUE, _ -> in);
  }

  @Override
  public boolean mayOccur(LabelTest test) {
    return ask("occurs", test, profile -> profile.mayOccur(test));
  }

  @Override
  public boolean mayHaveChildRows(LabelTest test) {
    return ask("has child rows", test, profile -> profile.mayHaveChildRows(test));
  }

  @Override
  public boolean mayBeNonNumeric(LabelTest test) {
    return ask("is no number", test, profile -> profile.mayBeNonNumeric(test));
  }

  @Override
  public boolean mayHaveType(LabelTest test, JsonType type) {
    return ask(type, test, profile -> profile.mayHaveType(test, type));
  }

  @Override
  public boolean mayBeDeeperThan(int depth) {
    return ask(depth, LabelTest.of(NodeKind.ELEMENT), _ -> deepest > depth);
  }

  @Override
  public StringForms stringForms(LabelTest test) {
    return (StringForms)
        known.computeIfAbsent(
            List.of("forms", test),
            _ -> StringForms.read(answerer.apply((it, out) -> it.stringForms(test).write(out))));
  }

  @Override
  public UnquotedStrings unquoted(LabelTest test) {
    return (UnquotedStrings)
        known.computeIfAbsent(
            List.of("unquoted", test),
            _ -> UnquotedStrings.from(answerer.apply((it, out) -> it.unquoted(test).write(out))));
  }

  @Override
  public DocumentList documents() {
    return (DocumentList)
        known.computeIfAbsent(
            List.of("documents"),
            _ -> DocumentList.read(answerer.apply((it, out) -> it.documents().write(out))));
  }

  @Override
  public int magnitude() {
    return (Integer)
        known.computeIfAbsent(
            List.of("magnitude"),
            _ -> answerer.apply((it, out) -> out.writeVarint(it.magnitude())).readCount());
  }

  @Override
  public Profile within(BitSet documents) {
    return (Profile)
        known.computeIfAbsent(
            List.of(documents),
            _ ->
                new ProfileAnswers(
                    deepest,
                    question ->
                        answerer.apply((it, out) -> question.accept(it.within(documents), out))));
  }

  private boolean ask(Object topic, LabelTest test, Predicate<Profile> question) {
    return (Boolean)
        known.computeIfAbsent(
            List.of(topic, test),
            _ -> answerer.apply((it, out) -> out.writeBoolean(question.test(it))).readBoolean());
  }
}
