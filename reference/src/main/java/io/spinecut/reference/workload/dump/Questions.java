package io.spinecut.reference.workload.dump;

import static java.util.Objects.requireNonNull;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Family;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.Model;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The forms of query on one schema, and the tallies that answer every variant in one pass. */
abstract class Questions<R> {
  static final int VARIANTS = 1_000;

  private final List<Tally> tallies = new ArrayList<>();
  private final Map<Integer, Family> forms = new TreeMap<>();

  /** The records of a block follow, in order. */
  void startBlock(long block) {}

  abstract void add(R record);

  /** Defines the forms, once the tallies hold the whole document. */
  abstract void define();

  static <R> Map<String, Family> answer(Dump dump, Model<R> model, Supplier<Questions<R>> fresh) {
    AtomicLong next = new AtomicLong();
    Questions<R> all =
        LongStream.range(0, Math.min(dump.blocks(), Runtime.getRuntime().availableProcessors()))
            .parallel()
            .mapToObj(_ -> fresh.get().takeBlocks(dump, model, next))
            .reduce(Questions::absorb)
            .orElseThrow();
    all.define();
    Map<String, Family> named = new LinkedHashMap<>();
    DumpForm.of(dump.schema())
        .forEach(form -> named.put(form.name(), requireNonNull(all.forms.get(form.number()))));
    return named;
  }

  private Questions<R> takeBlocks(Dump dump, Model<R> model, AtomicLong next) {
    for (long block; (block = next.getAndIncrement()) < dump.blocks(); ) {
      startBlock(block);
      model.records(dump, block).forEach(this::add);
    }
    return this;
  }

  private Questions<R> absorb(Questions<R> other) {
    for (int index = 0; index < tallies.size(); index++) {
      tallies.get(index).absorb(other.tallies.get(index));
    }
    return this;
  }

  final <T extends Tally> T tally(T tally) {
    tallies.add(tally);
    return tally;
  }

  final void form(int number, IntFunction<String> text, IntFunction<Object> answer) {
    forms.put(number, Family.of(VARIANTS, text, variant -> String.valueOf(answer.apply(variant))));
  }

  /** A form whose one constant, in the place of {@code ?}, is {@code base} plus the variant. */
  final void form(int number, String template, long base, IntFunction<Object> answer) {
    form(number, variant -> with(template, base + variant), answer);
  }

  /** A form whose constant is the threshold, and whose answer is the total above it. */
  final void form(int number, String template, Thresholds totals) {
    form(number, template, totals.base(), variant -> text(totals.above(0, variant), 0));
  }

  final void form(int number, String template, Samples samples) {
    form(number, variant -> with(template, samples.key(variant)), samples::answer);
  }

  final void form(int number, String template, WordCounts counts) {
    form(number, variant -> with(template, WordCounts.word(variant)), counts::texts);
  }

  /** Puts the constants in the places of the question marks. */
  static String with(String template, Object... constants) {
    return template.replace("?", "%s").formatted(constants);
  }

  /** {@code unscaled} ÷ 10^places as a query prints it. {@link Cells#NONE} prints nothing. */
  static String text(long unscaled, int places) {
    return unscaled == Cells.NONE ? "" : text(BigDecimal.valueOf(unscaled, places));
  }

  static String text(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }

  static BigDecimal average(BigDecimal sum, long count) {
    return sum.divide(BigDecimal.valueOf(count), 18, RoundingMode.HALF_EVEN);
  }

  /** The least k with {@code value <= k / scale}, so that "above k" is exact for its digits too. */
  static long ceiling(double value, int scale) {
    long nearest = Math.round(value * scale);
    return value > (double) nearest / scale ? nearest + 1 : nearest;
  }

  /** A query for the commonest keys of the nodes on a path. */
  static String topGroups(String path, String key) {
    return "for $n in %s group by $key := %s order by count($n) descending return [$key, count($n)]"
        .formatted(path, key);
  }

  /** The rows of {@link #topGroups}, from the count of each key. Ties go by name. */
  static Stream<String> groupRows(int keys, IntFunction<String> name, IntToLongFunction count) {
    return IntStream.range(0, keys)
        .filter(key -> count.applyAsLong(key) > 0)
        .mapToObj(key -> Map.entry(name.apply(key), count.applyAsLong(key)))
        .sorted(
            Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
        .map(group -> group.getKey() + "\t" + group.getValue());
  }

  static String firstRows(Stream<String> rows) {
    return rows.limit(CheckedQuery.ROWS).collect(Collectors.joining("\n"));
  }

  /** The answer to {@link #topGroups}, where each row of the thresholds counts one key. */
  static String topRows(Thresholds counts, int variant, IntFunction<String> name) {
    return firstRows(groupRows(counts.rows(), name, key -> counts.above(key, variant)));
  }
}
