package io.spinecut.bench.engine;

import io.spinecut.cli.option.UsageException;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.synthetic.dump.DumpSchema;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Which forms of query on the realistic schemas to time. */
public final class FormOptions {
  @Option(
      names = "--schemas",
      paramLabel = "SCHEMA",
      split = ",",
      description =
          "Of ${COMPLETION-CANDIDATES}. Default: all but the last two, which are held out.")
  private List<DumpSchema> schemas = List.of();

  @Option(
      names = "--forms",
      paramLabel = "FORM",
      split = ",",
      description = "Such as C1,T3. Default: the busy hour's, which are all but G3.")
  private List<String> names = List.of();

  @Option(
      names = "--held-out",
      description = "Add the two schemas that are kept out of tuning, and report them apart.")
  private boolean heldOut;

  /** By schema, and then by number. */
  public SequencedMap<DumpSchema, List<DumpForm>> chosen() {
    List<DumpForm> all =
        Stream.of(DumpSchema.values())
            .flatMap(schema ->
                DumpForm.of(schema).stream().sorted(Comparator.comparingInt(DumpForm::number)))
            .toList();
    for (String name : names) {
      if (all.stream().noneMatch(form -> form.name().equalsIgnoreCase(name))) {
        throw new UsageException("no form is called '" + name + "': use some of " + all);
      }
    }
    List<DumpForm> forms = all.stream().filter(this::isChosen).toList();
    if (!heldOut && forms.stream().anyMatch(form -> form.schema().isHeldOut())) {
      throw new UsageException("events and plans are held out from tuning, and need --held-out");
    }
    return forms.stream()
        .collect(Collectors.groupingBy(DumpForm::schema, LinkedHashMap::new, Collectors.toList()));
  }

  private boolean isChosen(DumpForm form) {
    if (names.isEmpty() && schemas.isEmpty()) {
      return form.share() > 0 && (heldOut || !form.schema().isHeldOut());
    }
    return names.stream().anyMatch(form.name()::equalsIgnoreCase)
        || (form.share() > 0 && schemas.contains(form.schema()));
  }
}
