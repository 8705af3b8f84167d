package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Clades;
import io.spinecut.synthetic.dump.Dump;
import java.util.function.Supplier;

/** L1 to L7, on a ladder of clades. */
final class CladeQuestions extends Questions<Clades.Clade> {
  private final long levels;
  private final PrefixSums lengths;
  private final PrefixSums duplications;

  private final Thresholds byLength = tally(new Thresholds(80_000));
  private final Samples codes = tally(new Samples(""));
  private final Cells farthestBySpecies = tally(Cells.maxima(Clades.SPECIES));
  private final Cells tipsBelowSpecies = tally(Cells.maxima(Clades.SPECIES));
  private final Thresholds byDuplications = tally(new Thresholds(100));
  private final Thresholds speciesByLength =
      tally(new Thresholds(30_000, Clades.SPECIES, Cells::sums));
  private final WordCounts words = tally(new WordCounts());

  private long distance;
  private long duplicationsFromHere;

  private CladeQuestions(long levels, PrefixSums lengths, PrefixSums duplications) {
    this.levels = levels;
    this.lengths = lengths;
    this.duplications = duplications;
  }

  static Supplier<Questions<Clades.Clade>> on(Dump dump) {
    var lengths = new PrefixSums(dump, new Clades(), Clades.Clade::length);
    var duplications = new PrefixSums(dump, new Clades(), Clades.Clade::duplications);
    return () -> new CladeQuestions(dump.items(), lengths, duplications);
  }

  @Override
  void define() {
    form(
        1,
        v -> with("count(//clade[branch_length > ?])", text(byLength.base() + v, Clades.PLACES)),
        v -> byLength.above(0, v));
    form(2, "string(//clade[name = 'seq_?']/taxonomy/code)", codes);
    form(
        3,
        "max(//clade[taxonomy/code = 'SP?']/sum(ancestor-or-self::clade/branch_length))",
        0,
        v -> text(farthestBySpecies.get(v), Clades.PLACES));
    form(
        4,
        "count(//clade[clade/taxonomy/code = 'SP?']//clade[name])",
        0,
        v -> Math.max(0, tipsBelowSpecies.get(v)));
    form(5, "count(//clade[sum(.//duplications) > ?])", byDuplications);
    form(
        6,
        v ->
            with(
                topGroups("//clade[name][branch_length > ?]", "$n/taxonomy/code"),
                text(speciesByLength.base() + v, Clades.PLACES)),
        v -> topRows(speciesByLength, v, species -> "SP" + species));
    form(7, "count(//clade[contains(desc, '?')])", words);
  }

  @Override
  void startBlock(long block) {
    distance = lengths.before(block);
    duplicationsFromHere = duplications.total() - duplications.before(block);
  }

  @Override
  void add(Clades.Clade clade) {
    Clades.Tip tip = clade.tip();
    distance += clade.length();
    byLength.count(clade.length());
    byLength.count(tip.length());
    codes.offer(clade.level(), () -> "SP" + tip.species());
    farthestBySpecies.add(tip.species(), distance + tip.length());
    tipsBelowSpecies.add(tip.species(), levels - clade.level());
    byDuplications.count(duplicationsFromHere);
    duplicationsFromHere -= clade.duplications();
    speciesByLength.add(tip.species(), tip.length(), 1);
    words.add(tip.description());
  }
}
