package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.SliceChain;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.UpdateQuery;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Rows;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.splice.Edits;
import io.spinecut.tree.splice.NodeIndex;
import io.spinecut.tree.splice.Repacking;
import io.spinecut.tree.splice.Rewrite;
import io.spinecut.tree.splice.Site;
import io.spinecut.tree.splice.Splice;
import io.spinecut.tree.splice.Survey;
import io.spinecut.tree.splice.Update;
import io.spinecut.tree.splice.UpdateTask;
import io.spinecut.tree.write.Draft;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A document in memory that is appended to or updated, by the steps that a cluster takes. */
record Grown(Manifest manifest, List<Chunk> chunks) {
  static Grown of(String text, IngestOptions options) {
    return seal(text, options, 0);
  }

  /** {@code mergedBytes} is how large small chunks may become together. */
  Grown append(String text, IngestOptions options, long position, long depth, long mergedBytes) {
    Grown source = seal(text, options, depth - 1);
    List<Chunk> inputs = new ArrayList<>(chunks);
    inputs.addAll(source.chunks);
    var splice =
        new Splice(
            manifest,
            source.manifest,
            position,
            mergedBytes,
            (chunk, probe) -> probe.run(inputs.get(chunk)).map(it -> Site.fromBytes(it.toBytes())),
            (some, survey) -> some.stream().map(it -> survey(inputs.get(it), survey)).toList());
    var wrapper =
        splice
            .wrapper()
            .run(inputs::get, options.tiles(), OutputStream.nullOutputStream(), () -> {});
    List<Chunk> own = new ArrayList<>(source.chunks);
    List<Rewrite.Result> results = run(splice.rewrites(), inputs, options.tiles(), own);
    inputs.addAll(own.subList(source.chunks.size(), own.size()));
    return next(splice.finish(id(), _ -> false, wrapper, results), own);
  }

  Grown update(String text, TileLimits tiles) {
    Map<Integer, Edits> edits = editsOf(new UpdateQuery(text, Parameters.NONE));
    BiFunction<UpdateTask, OutputStream, byte[]> worker =
        (task, out) ->
            UpdateTask.fromBytes(task.toBytes())
                .run(chunks::get, it -> edits.getOrDefault(it, new Edits()), tiles, out, () -> {});
    var update =
        new Update(
            manifest,
            Format.parse(manifest.format()) == Format.XML,
            edits.keySet(),
            tasks ->
                tasks.stream()
                    .map(it -> worker.apply(it, OutputStream.nullOutputStream()))
                    .toList());
    List<Chunk> own = new ArrayList<>();
    List<byte[]> reports = new ArrayList<>();
    for (UpdateTask revision : update.revisions()) {
      var out = new ByteArrayOutputStream();
      reports.add(worker.apply(revision, out));
      own.add(ChunkFile.open(bytes(out)));
    }
    return next(update.finish(id(), reports), own);
  }

  private Map<Integer, Edits> editsOf(UpdateQuery update) {
    NodeIndex index = NodeIndex.fromBytes(NodeIndex.of(manifest).toBytes());
    Map<Integer, Edits> edits = new HashMap<>();
    var receiver =
        new UpdateQuery.Receiver() {
          @Override
          public void delete(long position) {
            NodeIndex.Place place = index.place(position);
            of(place).delete(place.slot(), (int) place.node());
          }

          @Override
          public void replace(long position, JsonType type, Slice text) {
            NodeIndex.Place place = index.place(position);
            of(place).replace(place.slot(), (int) place.node(), type, text);
          }

          private Edits of(NodeIndex.Place place) {
            return edits.computeIfAbsent(place.chunk(), _ -> new Edits());
          }
        };
    for (Query listing : update.listings()) {
      var shelf = new MemoryShelf();
      Page all = new Page(0, 0, true).storingOn(shelf);
      var table =
          Objects.requireNonNull(listing.run(manifest, all, new SerialExecutor(chunks)).table());
      for (Block block : Blocks.fetch(new io.spinecut.results.store.Run(table.blocks()), shelf)) {
        for (Rows rows = Blocks.unpack(block).rows(); rows.hasNext(); ) {
          UpdateQuery.read(rows.next().cells(new Cells()), 0, receiver);
        }
      }
    }
    return edits;
  }

  private static Survey.Findings survey(Chunk chunk, Survey survey) {
    return Survey.Findings.fromBytes(
        Survey.fromBytes(survey.toBytes()).run(chunk, () -> {}).toBytes());
  }

  /** Compacts it, and checks each new chunk. */
  Grown repack(TileLimits tiles, long chunkBytes, IntPredicate leaving) {
    return repack(tiles, new Repacking(manifest, chunkBytes, leaving));
  }

  Grown repack(TileLimits tiles, Repacking repacking) {
    List<Rewrite> rewrites = repacking.rewrites();
    List<Chunk> own = new ArrayList<>();
    List<Rewrite.Result> results = run(rewrites, chunks, tiles, own);
    for (int i = 0; i < own.size(); i++) {
      rewrites.get(i).check(chunks::get, results.get(i), own.get(i), () -> {});
    }
    return next(repacking.finish(id(), Map.of(), results), own);
  }

  private static List<Rewrite.Result> run(
      List<Rewrite> rewrites, List<Chunk> inputs, TileLimits tiles, List<Chunk> written) {
    List<Rewrite.Result> results = new ArrayList<>();
    for (Rewrite rewrite : rewrites) {
      var out = new ByteArrayOutputStream();
      var result = Rewrite.fromBytes(rewrite.toBytes()).run(inputs::get, tiles, out, () -> {});
      results.add(Rewrite.Result.fromBytes(result.toBytes()));
      written.add(ChunkFile.open(bytes(out)));
    }
    return results;
  }

  String id() {
    return UUID.nameUUIDFromBytes(manifest.toBytes()).toString();
  }

  private Grown next(Manifest made, List<Chunk> own) {
    String id = id();
    Manifest next = Manifest.fromBytes(made.toBytes());
    Map<Manifest.StoredChunk, Chunk> shared = new HashMap<>();
    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      shared.put(manifest.chunk(chunk).seenFromOutside(id), chunks.get(chunk));
    }
    return new Grown(
        next,
        IntStream.range(0, next.chunkCount())
            .mapToObj(next::chunk)
            .map(it ->
                it.segment().isEmpty()
                    ? own.get(it.number())
                    : Objects.requireNonNull(shared.get(it)))
            .toList());
  }

  String export() {
    var out = new ByteArrayOutputStream();
    try {
      Exporter.export(manifest, chunks::get, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toString(UTF_8);
  }

  private static Grown seal(String text, IngestOptions options, long outerDepth) {
    var chain = new SliceChain(options.format());
    List<Draft> drafts = new ArrayList<>();
    try {
      Splitter splitter =
          Splitter.open(
              new ByteArrayInputStream(text.getBytes(UTF_8)),
              options.format(),
              null,
              options.chunkBytes());
      for (SourceSlice slice; !chain.isComplete() && (slice = splitter.next()) != null; ) {
        var out = new ByteArrayOutputStream();
        chain.add(splitter.prolog().tokenize(slice, out, options.tiles()));
        drafts.add(Draft.of(bytes(out)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    SpinePlan plan = chain.plan(outerDepth);
    List<ChunkReport> reports = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    for (int chunk = 0; chunk < plan.chunkCount(); chunk++) {
      List<MemorySegment> runs = new ArrayList<>();
      for (Run run : plan.chunk(chunk).incoming()) {
        var out = new ByteArrayOutputStream();
        drafts.get(run.source()).extract(run, out);
        runs.add(bytes(out));
      }
      var out = new ByteArrayOutputStream();
      reports.add(drafts.get(chunk).seal(plan.chunk(chunk), runs, out));
      chunks.add(ChunkFile.open(bytes(out)));
    }
    return new Grown(chain.finish(plan, reports), chunks);
  }

  private static MemorySegment bytes(ByteArrayOutputStream out) {
    return MemorySegment.ofArray(out.toByteArray());
  }
}
