package io.spinecut.tree.splice;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.file.PausingOutput;
import io.spinecut.tree.format.NodeDigest;
import io.spinecut.tree.format.v3.DocumentWalk;
import io.spinecut.tree.format.v3.DocumentWalk.Span;
import io.spinecut.tree.memory.GrowingBytes;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.DraftReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import io.spinecut.tree.write.TokenSink;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * How to make one chunk from stretches of others.
 *
 * @param passages in document order. The stretches of one follow each other, and other chunks hold
 *     what lies between two. Together they close all that they open
 */
public record Rewrite(List<List<Stretch>> passages) {
  /**
   * What came of it.
   *
   * @param drafts the report of each passage
   */
  public record Result(ChunkReport chunk, List<DraftReport> drafts) {
    public byte[] toBytes() {
      ByteWriter out = new ByteWriter();
      out.writeVarint(drafts.size());
      Stream.concat(drafts.stream().map(DraftReport::toBytes), Stream.of(chunk.toBytes()))
          .forEachOrdered(bytes -> out.writeSized(bytes, 0, bytes.length));
      return out.toArray();
    }

    public static Result fromBytes(byte[] bytes) {
      ByteReader in = new ByteReader(bytes, 0);
      List<DraftReport> drafts = Lists.read(in, _ -> DraftReport.fromBytes(in.readSized()));
      return new Result(ChunkReport.fromBytes(in.readSized()), drafts);
    }
  }

  /** The chunks that it reads. */
  public List<Integer> inputs() {
    return passages.stream().flatMap(List::stream).map(Stretch::chunk).distinct().toList();
  }

  /** Writes the chunk. {@code pause} is called often, and may wait. */
  public Result run(
      IntFunction<? extends Chunk> chunks, TileLimits tiles, OutputStream out, Runnable pause) {
    return write(
        (passage, sink) ->
            passage.forEach(it -> new StretchWalk(it).run(chunks.apply(it.chunk()), sink)),
        tiles,
        out,
        pause);
  }

  /** The same with the nodes that a player gives for each passage. */
  Result write(
      BiConsumer<List<Stretch>, DocumentVisitor> player,
      TileLimits tiles,
      OutputStream out,
      Runnable pause) {
    List<Draft> drafts = new ArrayList<>();
    List<DraftReport> reports = new ArrayList<>();
    GrowingBytes draft = new GrowingBytes();
    for (List<Stretch> passage : passages) {
      draft.reset();
      try (var sink = new TokenSink(new PausingOutput(draft, pause), tiles)) {
        Replay replay = new Replay(sink);
        player.accept(passage, replay);
        reports.add(replay.finish());
      }
      drafts.add(Draft.of(MemorySegment.ofArray(draft.toByteArray())));
    }
    return new Result(Draft.sealTogether(drafts, SpinePlan.of(reports), out), reports);
  }

  /**
   * Throws unless the written chunk has the same nodes, in the same order. No stretch may have been
   * cut.
   *
   * @param pause called often, and may wait
   */
  public void check(
      IntFunction<? extends Chunk> chunks, Result result, Chunk written, Runnable pause) {
    byte[] before = NodeDigest.of(nodes -> walkInputs(chunks, nodes), pause);
    if (!Arrays.equals(before, NodeDigest.of(nodes -> walk(written, result, nodes), pause))) {
      throw Manifest.conversionDiffers();
    }
  }

  private void walkInputs(IntFunction<? extends Chunk> chunks, DocumentVisitor nodes) {
    for (List<Stretch> passage : passages) {
      for (Stretch stretch : passage) {
        Span side = stretch.from() == 0 ? Span.BEFORE_HOLE : Span.AFTER_HOLE;
        DocumentWalk.walk(chunks.apply(stretch.chunk()).piece(stretch.slot()), side, nodes);
      }
    }
  }

  private static void walk(Chunk written, Result result, DocumentVisitor nodes) {
    List<SpinePlan.PlacedPiece> pieces = SpinePlan.of(result.drafts).pieces();
    Deque<Integer> open = new ArrayDeque<>();
    for (int slot = 0; slot < pieces.size(); slot++) {
      while (!open.isEmpty() && pieces.get(open.getFirst()).end() <= pieces.get(slot).start()) {
        DocumentWalk.walk(written.piece(open.pop()), Span.AFTER_HOLE, nodes);
      }
      DocumentWalk.walk(written.piece(slot), Span.BEFORE_HOLE, nodes);
      if (result.chunk.extents().get(slot).levels() > 0) {
        open.push(slot);
      }
    }
    open.forEach(slot -> DocumentWalk.walk(written.piece(slot), Span.AFTER_HOLE, nodes));
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    Lists.write(passages, (passage, _) -> Lists.write(passage, Stretch::write, out), out);
    return out.toArray();
  }

  public static Rewrite fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes, 0);
    return new Rewrite(Lists.read(in, _ -> Lists.read(in, Stretch::read)));
  }
}
