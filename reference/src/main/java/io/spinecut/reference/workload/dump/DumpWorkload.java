package io.spinecut.reference.workload.dump;

import static java.util.Objects.requireNonNull;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Family;
import io.spinecut.reference.workload.Form;
import io.spinecut.reference.workload.QuerySet;
import io.spinecut.reference.workload.SavedAnswers;
import io.spinecut.synthetic.dump.Clades;
import io.spinecut.synthetic.dump.Comments;
import io.spinecut.synthetic.dump.Commits;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import io.spinecut.synthetic.dump.Entities;
import io.spinecut.synthetic.dump.Events;
import io.spinecut.synthetic.dump.Plans;
import io.spinecut.synthetic.dump.Posts;
import io.spinecut.synthetic.dump.StreetMap;
import io.spinecut.synthetic.dump.Threads;
import io.spinecut.synthetic.dump.Wiki;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The queries of one dump. */
public final class DumpWorkload implements QuerySet {
  private final DumpSchema schema;
  private final Map<String, Family> families;

  /** Takes a pass on every core, unless the answers are in the folder; they are saved there. */
  public DumpWorkload(Dump dump, @Nullable Path folder) {
    schema = dump.schema();
    families = SavedAnswers.of(folder, dump.label(), () -> pass(dump));
  }

  private static Map<String, Family> pass(Dump dump) {
    return switch (dump.schema()) {
      case THREADS -> Questions.answer(dump, new Threads(), ThreadQuestions::new);
      case WIKI -> Questions.answer(dump, new Wiki(), WikiQuestions::new);
      case COMMENTS -> Questions.answer(dump, new Comments(), CommentQuestions::new);
      case MAP -> Questions.answer(dump, new StreetMap(), MapQuestions::new);
      case COMMITS -> Questions.answer(dump, new Commits(), CommitQuestions.on(dump));
      case POSTS -> Questions.answer(dump, new Posts(), PostQuestions::new);
      case ENTITIES -> Questions.answer(dump, new Entities(), EntityQuestions::new);
      case CLADES -> Questions.answer(dump, new Clades(), CladeQuestions.on(dump));
      case EVENTS -> Questions.answer(dump, new Events(), EventQuestions::new);
      case PLANS -> Questions.answer(dump, new Plans(), PlanQuestions::new);
    };
  }

  @Override
  public SequencedMap<Form, Double> mix() {
    SequencedMap<Form, Double> shares = new LinkedHashMap<>();
    DumpForm.of(schema).stream()
        .filter(form -> form.share() > 0)
        .forEach(form -> shares.put(form, form.share()));
    return shares;
  }

  @Override
  public boolean has(Form form) {
    return families.containsKey(form.name());
  }

  @Override
  public int variants(Form form) {
    return family(form).variants();
  }

  @Override
  public CheckedQuery query(Form form, int variant) {
    return family(form).query(form, variant);
  }

  private Family family(Form form) {
    return requireNonNull(families.get(form.name()), form::name);
  }
}
