package io.spinecut.query.analyze;

import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.util.ArrayList;
import java.util.List;

/**
 * What to tell the authors of all queries of one form about one document.
 *
 * @param prefixes the misreadings of XML names, at positions of the logical plan
 */
public record Advice(boolean json, List<String> hints, List<Misreading> prefixes) {
  public static Advice of(Program plan, Profile profile) {
    // A JSON text that is one scalar has no names, and doesn't count.
    LabelTest elements = LabelTest.of(NodeKind.ELEMENT);
    boolean json =
        profile.mayHaveType(elements, JsonType.OBJECT)
            || profile.mayHaveType(elements, JsonType.ARRAY);
    if (json
        && profile.documents().entries().size() > 1
        && profile.mayHaveType(elements, JsonType.NONE)) {
      // What is a slip in one format is the right way in the other.
      return new Advice(false, Hints.of(plan, profile, true), Prefixes.of(plan, profile));
    }
    return new Advice(
        json, Hints.of(plan, profile, json), json ? List.of() : Prefixes.of(plan, profile));
  }

  /**
   * One query's misreadings, at positions of its text. On JSON they depend on how it is spelled.
   *
   * @param places where in the text each of the plan's positions is
   */
  public List<Misreading> misreadings(
      Program written, Source source, List<Integer> places, Profile profile) {
    if (json) {
      return JsonSlips.of(written, source, profile);
    }
    List<Misreading> placed = new ArrayList<>();
    prefixes.forEach(
        it -> placed.add(new Misreading(places.get(it.position()), it.tests(), it.verdict())));
    return placed;
  }

  public static NameSearch.Verdict verdict(List<Misreading> misreadings, Source source) {
    return found ->
        misreadings.stream()
            .flatMap(it ->
                it
                    .verdict()
                    .apply(found)
                    .map(text -> text + "\n" + source.pointAt(it.position()))
                    .stream())
            .findFirst()
            .orElse("");
  }
}
