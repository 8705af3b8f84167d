package io.spinecut.tree.splice;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.census.Census;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * A {@link Rewrite} that applies edits, and counts the nodes that it writes.
 *
 * @param joints one for each of its stretches, in their order
 * @param listing has the names to count by
 */
record Revision(Rewrite rewrite, List<Revision.Joint> joints, Census listing, EditRules rules)
    implements UpdateTask {
  /**
   * How a stretch fits among the others.
   *
   * @param depth that of its piece's top nodes
   * @param continuesText whether its first text is the rest of one that is open
   * @param leavesTextOpen whether its last text goes on in the next stretch of the document
   */
  record Joint(long depth, boolean continuesText, boolean leavesTextOpen) {
    void write(ByteWriter out) {
      out.writeVarint(depth);
      out.writeBoolean(continuesText);
      out.writeBoolean(leavesTextOpen);
    }

    static Joint read(ByteReader in) {
      return new Joint(in.readVarint(), in.readBoolean(), in.readBoolean());
    }
  }

  record Report(Rewrite.Result result, Counts written) {
    static Report fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes, 0);
      return new Report(Rewrite.Result.fromBytes(in.readSized()), Counts.read(in));
    }

    /** Without unpacking the counts. */
    static Rewrite.Result resultIn(byte[] bytes) {
      return Rewrite.Result.fromBytes(new ByteReader(bytes, 0).readSized());
    }
  }

  @Override
  public List<Integer> inputs() {
    return rewrite.inputs();
  }

  @Override
  public byte[] run(
      IntFunction<? extends Chunk> chunks,
      IntFunction<Edits> edits,
      TileLimits tiles,
      OutputStream out,
      Runnable pause) {
    Counts written = Counts.under(listing);
    var counter = new Counter(written, tiles.fragmentBytes(), /* joinsFragments= */ true, pause);
    Iterator<Joint> next = joints.iterator();
    BiConsumer<List<Stretch>, DocumentVisitor> player =
        (passage, sink) -> {
          counter.hole();
          for (Stretch stretch : passage) {
            Joint joint = next.next();
            var walk = new StretchWalk(stretch);
            counter.follow(walk, joint.depth);
            var joiner = new TextJoiner(sink, counter, joint.continuesText);
            Edits.OfPiece own = edits.apply(stretch.chunk()).of(stretch.slot());
            walk.run(
                chunks.apply(stretch.chunk()),
                new Editor(walk, joint.depth, own, rules, joiner, () -> {}));
            if (!joint.leavesTextOpen) {
              joiner.endText();
            }
          }
        };
    byte[] result = rewrite.write(player, tiles, out, pause).toBytes();
    var report = new ByteWriter();
    report.writeSized(result, 0, result.length);
    written.write(report);
    return report.toArray();
  }

  @Override
  public String identity(IntFunction<String> files) {
    return rewrite.passages().stream().map(it -> Stretch.identities(it, files)).toList()
        + " "
        + joints;
  }

  @Override
  public byte[] toBytes() {
    var out = new ByteWriter();
    out.writeBoolean(true);
    byte[] passages = rewrite.toBytes();
    out.writeSized(passages, 0, passages.length);
    Lists.write(joints, Joint::write, out);
    listing.write(out);
    rules.write(out);
    return out.toArray();
  }

  static Revision read(ByteReader in) {
    return new Revision(
        Rewrite.fromBytes(in.readSized()),
        Lists.read(in, Joint::read),
        Census.read(in),
        EditRules.read(in));
  }
}
