package io.spinecut.results.store;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.ColumnSurvey;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The index of a whole table: its columns, and its blocks in order with their checksums. */
public final class StoredTable {
  /** A table up to this size is inside its index, and has no files. */
  private static final int CARRIED_BYTES = 512 << 10;

  /** How many blocks one reader has in hand, unless it asks for fewer. */
  public static final int BLOCKS_AHEAD = 8;

  /** If the shelf was a {@link Sieve}, what it left of each section, in place of any blocks. */
  final List<Excerpt> excerpts;

  private final List<Column> columns;

  /** What the columns were found from. A table that was read back has none. */
  private final List<ColumnSurvey> surveys = new ArrayList<>();

  private final List<Block> blocks;
  private final List<Run> runs = new ArrayList<>();

  /** For each block, and then for the end. */
  private final long[] firstRows;

  private final long bytesToReadABlock;

  private StoredTable(List<Column> columns, List<Block> blocks, List<Excerpt> excerpts) {
    this.excerpts = excerpts;
    this.columns = columns;
    this.blocks = blocks;
    firstRows = new long[blocks.size() + 1];
    for (int at = 0; at < blocks.size(); at++) {
      firstRows[at + 1] = firstRows[at] + blocks.get(at).rows();
    }
    long names = columns.stream().mapToLong(column -> column.name().length()).sum();
    bytesToReadABlock =
        blocks.stream()
            .mapToLong(block -> block.length() + 3L * block.size() + 2 * names * block.rows())
            .max()
            .orElse(0);
  }

  /**
   * Puts rows into their final order, with merges on the shelf.
   *
   * @param sections follow one another. The rows of a section's piles are ordered by their keys
   */
  public static StoredTable of(List<String> names, List<List<Pile>> sections, Shelf shelf) {
    List<Pile> piles = sections.stream().flatMap(List::stream).toList();
    List<Run> runs = runsOf(piles);
    boolean small =
        runs.stream().allMatch(Run::isCarried)
            && runs.stream().mapToLong(Run::bytes).sum() <= CARRIED_BYTES;
    List<Block> blocks = new ArrayList<>();
    List<Excerpt> excerpts = new ArrayList<>();
    List<Run> unmerged = new ArrayList<>();
    for (List<Pile> section : sections) {
      if (shelf instanceof Sieve sieve) {
        excerpts.add(new Excerpt(sieve));
        section.forEach(pile -> excerpts.getLast().add(Objects.requireNonNull(pile.excerpt)));
      } else if (shelf instanceof RunShelf) {
        section.forEach(Pile::storeCarried);
        unmerged.addAll(runsOf(section));
        blocks.addAll(Run.joining(runsOf(section)).blocks());
      } else {
        Run whole = small ? mergeHere(section, shelf) : mergeOnShelf(section, shelf);
        whole.blocks().forEach(block -> blocks.add(block.withoutBounds()));
      }
    }
    List<Column> columns = new ArrayList<>();
    List<ColumnSurvey> surveys = new ArrayList<>();
    for (String name : names) {
      ColumnSurvey survey = new ColumnSurvey();
      surveys.add(survey);
      piles.forEach(pile -> survey.add(pile.column(columns.size())));
      columns.add(survey.column(name));
    }
    StoredTable table = new StoredTable(columns, blocks, excerpts);
    table.surveys.addAll(surveys);
    table.runs.addAll(unmerged);
    return table;
  }

  /** Gives a new table's columns the types that its query leads one to expect. */
  public void widenColumns(List<ColumnSurvey> expected) {
    for (int at = 0; at < surveys.size() && expected.size() == surveys.size(); at++) {
      surveys.get(at).widenTo(expected.get(at));
      columns.set(at, surveys.get(at).column(columns.get(at).name()));
    }
  }

  /** Writes what {@link #readTypes} takes: all of each column but its name. */
  public void writeTypes(DataOutput out) throws IOException {
    for (Column column : columns) {
      writeType(column, out);
    }
  }

  /** Gives its columns the types that the same rows have had in another table. Returns this. */
  public StoredTable readTypes(DataInput in) throws IOException {
    for (int at = 0; at < columns.size(); at++) {
      columns.set(at, readColumn(columns.get(at).name(), in));
    }
    return this;
  }

  private static void writeType(Column column, DataOutput out) throws IOException {
    out.writeUTF(column.type().name());
    out.writeInt(column.digits());
    out.writeInt(column.places());
    out.writeBoolean(column.hasNodes());
  }

  private static Column readColumn(String name, DataInput in) throws IOException {
    return new Column(
        name, Column.Type.valueOf(in.readUTF()), in.readInt(), in.readInt(), in.readBoolean());
  }

  private static List<Run> runsOf(List<Pile> piles) {
    return piles.stream().flatMap(pile -> pile.runs().stream()).toList();
  }

  private static Run mergeHere(List<Pile> piles, Shelf shelf) {
    return new Merge(MergePlan.inOrder(runsOf(piles)), Block.NOTHING, Block.NOTHING, true)
        .run(shelf, CARRIED_BYTES);
  }

  private static Run mergeOnShelf(List<Pile> piles, Shelf shelf) {
    piles.forEach(Pile::storeCarried);
    return new MergePlan(shelf::merge)
        .combine(runsOf(piles), piles.stream().allMatch(Pile::isLasting));
  }

  public List<Column> columns() {
    return columns;
  }

  /** The same columns, with no rows. */
  public StoredTable heading() {
    return new StoredTable(columns, List.of(), List.of());
  }

  /** Its blocks, in the order of the rows. */
  public List<Block> blocks() {
    return blocks;
  }

  /** If the shelf was a {@link RunShelf}, its rows, which its blocks then have in no order. */
  public List<Run> runs() {
    return runs;
  }

  public long rows() {
    return firstRows[blocks.size()];
  }

  /** What one copy of its rows takes. */
  public long bytes() {
    return blocks.stream().mapToLong(Block::length).sum();
  }

  /**
   * About the most memory that a block takes: packed, unpacked, and as text in a buffer that has
   * doubled. The text may name the columns in every row.
   */
  public long bytesToReadABlock() {
    return bytesToReadABlock;
  }

  /** Its files, as the shelf names them. */
  public Stream<String> files() {
    return new Run(blocks).files();
  }

  public boolean hasFiles() {
    return !new Run(blocks).isCarried();
  }

  /** The rows at which ranges of about so many bytes start, from 0. */
  public long[] ranges(long bytes) {
    var starts = LongStream.builder().add(0);
    long taken = 0;
    for (int at = 0; at < blocks.size(); at++) {
      if (taken >= bytes) {
        starts.add(firstRows[at]);
        taken = 0;
      }
      taken += blocks.get(at).size();
    }
    return starts.build().toArray();
  }

  /**
   * Reads up to {@code limit} rows from {@code offset} on, and converts several batches at a time.
   */
  public <T> Iterator<T> read(Shelf shelf, long offset, long limit, Function<Batch, T> convert) {
    return read(shelf, offset, limit, BLOCKS_AHEAD, convert);
  }

  /** The same with so many blocks in hand, beside the one that was last given out. */
  public <T> Iterator<T> read(
      Shelf shelf, long offset, long limit, int blocksAhead, Function<Batch, T> convert) {
    long end = offset + Math.clamp(rows() - offset, 0, limit);
    int first = Searches.first(blocks.size(), at -> firstRows[at + 1] > offset);
    int past = end == offset ? first : Searches.first(blocks.size(), at -> firstRows[at] >= end);
    return new Ahead<>(
        IntStream.range(first, past).iterator(),
        blocksAhead,
        at -> convert.apply(blocks.get(at).read(shelf, firstRows[at]).within(offset, end)));
  }

  public void write(DataOutput out) throws IOException {
    out.writeInt(columns.size());
    for (Column column : columns) {
      out.writeUTF(column.name());
      writeType(column, out);
    }
    new Run(blocks).write(out);
  }

  public static StoredTable read(DataInput in) throws IOException {
    List<Column> columns = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      columns.add(readColumn(in.readUTF(), in));
    }
    return new StoredTable(columns, Run.read(in).blocks(), List.of());
  }
}
