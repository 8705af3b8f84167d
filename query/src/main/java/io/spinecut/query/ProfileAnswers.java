package io.spinecut.query;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Profile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The few answers that a plan needed of a document's profile, in the order first asked. They stand
 * in for the profile on a worker, which asks the same questions.
 */
final class ProfileAnswers implements Profile {
  private final Map<List<?>, Boolean> known = new HashMap<>();
  private final Predicate<Predicate<Profile>> answerer;

  private ProfileAnswers(Predicate<Predicate<Profile>> answerer) {
    this.answerer = answerer;
  }

  static Profile recording(Profile profile, ByteArrayOutputStream answers) {
    return new ProfileAnswers(question -> {
      boolean answer = question.test(profile);
      answers.write(answer ? 1 : 0);
      return answer;
    });
  }

  static Profile replaying(byte[] answers) {
    ByteArrayInputStream in = new ByteArrayInputStream(answers);
    return new ProfileAnswers(_ -> in.read() == 1);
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

  private boolean ask(Object topic, LabelTest test, Predicate<Profile> question) {
    return known.computeIfAbsent(List.of(topic, test), _ -> answerer.test(question));
  }
}
