package io.spinecut.bench.analysts;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Form;
import io.spinecut.reference.workload.QuerySet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** A document's questions, of which the n-th is asked 1/n as often as the first. */
final class RankedQuestions implements QuerySet {
  /** No question is reported apart: an analyst waits for a search as for any other. */
  private record Named(String name) implements Form {
    @Override
    public boolean searchesText() {
      return false;
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private final SequencedMap<Form, List<CheckedQuery>> texts = new LinkedHashMap<>();

  void add(String question, String text, String expected) {
    Form form = new Named(question);
    texts.computeIfAbsent(form, _ -> new ArrayList<>()).add(new CheckedQuery(form, text, expected));
  }

  @Override
  public SequencedMap<Form, Double> mix() {
    SequencedMap<Form, Double> mix = new LinkedHashMap<>();
    texts.keySet().forEach(form -> mix.put(form, 1.0 / (mix.size() + 1)));
    double total = mix.values().stream().mapToDouble(Double::doubleValue).sum();
    mix.replaceAll((_, weight) -> weight / total);
    return mix;
  }

  @Override
  public boolean has(Form form) {
    return texts.containsKey(form);
  }

  @Override
  public boolean repeats() {
    return true;
  }

  @Override
  public int variants(Form form) {
    return texts.getOrDefault(form, List.of()).size();
  }

  @Override
  public CheckedQuery query(Form form, int variant) {
    return texts.getOrDefault(form, List.of()).get(variant);
  }
}
