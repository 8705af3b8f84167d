package io.spinecut.tree.splice;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.census.Census;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Checks one chunk's edits, counts its nodes as they are stored, and finds what the edits do to the
 * ends of its stretches.
 *
 * @param listing has the names to count by
 */
record Inspection(int chunk, List<Inspection.Subject> pieces, Census listing, EditRules rules)
    implements UpdateTask {
  /** A piece: its stretches, which are two if it has a hole, and the depth of its top nodes. */
  record Subject(List<Stretch> stretches, long depth) {
    /** Both sides of a hole that is left out. */
    Stretch whole() {
      return stretches.getFirst().between(0, stretches.getLast().to());
    }
  }

  /**
   * What it has found.
   *
   * @param ends for each piece, those of its stretches, or of the {@link Subject#whole} if its hole
   *     is inside a node that is deleted or replaced
   */
  record Report(Counts stored, List<List<Ends>> ends, long deleted, long replaced) {
    byte[] toBytes() {
      var out = new ByteWriter();
      stored.write(out);
      Lists.write(ends, (ofPiece, _) -> Lists.write(ofPiece, Ends::write, out), out);
      out.writeVarint(deleted);
      out.writeVarint(replaced);
      return out.toArray();
    }

    static Report fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes, 0);
      return new Report(
          Counts.read(in),
          Lists.read(in, _ -> Lists.read(in, Ends::read)),
          in.readVarint(),
          in.readVarint());
    }
  }

  @Override
  public List<Integer> inputs() {
    return List.of(chunk);
  }

  @Override
  public String identity(IntFunction<String> files) {
    return pieces.stream()
        .map(it -> Stretch.identities(it.stretches, files) + " " + it.depth)
        .toList()
        .toString();
  }

  @Override
  public byte[] run(
      IntFunction<? extends Chunk> chunks,
      IntFunction<Edits> edits,
      TileLimits tiles,
      OutputStream out,
      Runnable pause) {
    Counts stored = Counts.under(listing);
    var counter = new Counter(stored, Integer.MAX_VALUE, /* joinsFragments= */ false, pause);
    Chunk read = chunks.apply(chunk);
    Edits own = edits.apply(chunk);
    List<List<Ends>> ends = new ArrayList<>();
    for (Subject piece : pieces) {
      ends.add(inspect(read, piece, own, counter));
    }
    return new Report(stored, ends, own.deleted(), own.replaced()).toBytes();
  }

  private List<Ends> inspect(Chunk read, Subject piece, Edits edits, Counter counter) {
    var walk = new StretchWalk(piece.whole());
    counter.follow(walk, piece.depth);
    counter.hole();
    var reader = new Reader(walk, piece, edits, counter);
    walk.run(read, reader);
    reader.ends.add(reader.finder.finish());
    return reader.ends;
  }

  /** Shows each node to the counter and to an editor. A hole that stays begins the next ends. */
  private final class Reader extends Tee {
    private final List<Ends> ends = new ArrayList<>();
    private final StretchWalk walk;
    private final Subject piece;
    private final Edits.OfPiece edits;
    private final Counter counter;
    private Ends.Finder finder;
    private Editor editor;

    Reader(StretchWalk walk, Subject piece, Edits edits, Counter counter) {
      this.walk = walk;
      this.piece = piece;
      this.edits = edits.of(piece.whole().slot());
      this.counter = counter;
      finder = new Ends.Finder(walk::step);
      editor = new Editor(walk, piece.depth, this.edits, rules, finder, finder::noteEdit);
    }

    @Override
    public void hole() {
      counter.hole();
      if (!editor.isDropping()) {
        ends.add(finder.finish());
        finder = new Ends.Finder(walk::step);
        editor = new Editor(walk, piece.depth, edits, rules, finder, finder::noteEdit);
      }
    }

    @Override
    DocumentVisitor first() {
      return counter;
    }

    @Override
    DocumentVisitor second() {
      return editor;
    }
  }

  @Override
  public byte[] toBytes() {
    var out = new ByteWriter();
    out.writeBoolean(false);
    out.writeVarint(chunk);
    Lists.write(
        pieces,
        (piece, _) -> {
          Lists.write(piece.stretches, Stretch::write, out);
          out.writeVarint(piece.depth);
        },
        out);
    listing.write(out);
    rules.write(out);
    return out.toArray();
  }

  static Inspection read(ByteReader in) {
    return new Inspection(
        in.readCount(),
        Lists.read(in, _ -> new Subject(Lists.read(in, Stretch::read), in.readVarint())),
        Census.read(in),
        EditRules.read(in));
  }
}
