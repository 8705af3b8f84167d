package io.spinecut.cluster.derive;

import io.spinecut.cluster.nest.Families;
import io.spinecut.cluster.nest.Ranks;
import io.spinecut.cluster.nest.Spelling;
import io.spinecut.cluster.nest.Tour;
import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.formats.Passage;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;

/** The computing of each kind of task. It waits for nothing. */
final class Steps {
  private Steps() {}

  /** Of a task that writes records. */
  static Findings run(Task task, List<Inlet> in, List<Scatter> out) {
    Findings findings = Findings.getDefaultInstance();
    switch (task.getStepCase()) {
      case FORWARD -> out.get(0).forward(in.get(0));
      case ROUTE -> EditRecords.route(task.getRoute(), in.get(0), out.get(0));
      case SURVEY ->
          findings = Families.survey(task.getSurvey(), in.get(0), out.get(0), out.get(1));
      case MATCH -> findings = Families.match(task.getMatch(), in.get(0), out.get(0));
      case LINK -> findings = new Tour(task.getLink(), in.get(0), in.get(1)).link(out.get(0));
      case CONTRACT -> findings = Ranks.contract(in.get(0), out.get(0), out.get(1));
      case EXPAND -> Ranks.expand(task.getExpand(), in.get(0), in.get(1), out.get(0));
      case PLACE ->
          new Tour(task.getPlace(), in.get(1), in.get(2)).place(in.get(3), in.get(0), out.get(0));
      default -> throw unknown();
    }
    out.forEach(Scatter::finish);
    return findings;
  }

  /** Of a task that writes a slice. */
  static Passage spell(Task task, Inlet in) {
    return switch (task.getStepCase()) {
      case LIST -> Listing.spell(task.getList(), task.getDrafting(), in);
      case SPELL -> Spelling.spell(task.getSpell(), task.getDrafting(), in);
      default -> throw unknown();
    };
  }

  private static SpinecutException unknown() {
    return SpinecutException.unavailable(
        "ENGINE_MISMATCH", "this worker runs another release than the coordinator");
  }
}
