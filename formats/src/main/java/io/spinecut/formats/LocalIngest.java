package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Scratch.Written;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import io.spinecut.tree.write.TokenSink;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Ingests a document in one process, by the steps that a cluster takes: split, tokenize, plan, move
 * runs, seal. Compressed input is unpacked. A refusal is a {@link
 * io.spinecut.tree.error.SpinecutException} with the first error in the file.
 */
public final class LocalIngest {
  /** A thread's share of the heap beside its sink: two waiting slices, and room to spare. */
  private static final long HEAP_SLICES_PER_THREAD = 4;

  private final IngestOptions options;
  private final int threads;
  private final SliceChain chain;
  private final List<Draft> drafts = new ArrayList<>();
  private final Scratch runScratch = new Scratch.InMemory();

  private LocalIngest(IngestOptions options) {
    this.options = options;
    long affordable =
        Runtime.getRuntime().maxMemory()
            / (HEAP_SLICES_PER_THREAD * options.chunkBytes() + TokenSink.HEAP_BYTES);
    threads = Math.clamp(affordable, 1, Math.max(1, options.threads()));
    chain = new SliceChain(options.format());
  }

  public static LocalDocument inMemory(String source, IngestOptions options) {
    return inMemory(source.getBytes(UTF_8), options);
  }

  /** Keeps the chunks on the heap. */
  public static LocalDocument inMemory(byte[] source, IngestOptions options) {
    try {
      return inMemory(new ByteArrayInputStream(source), options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps the chunks on the heap, and closes the stream. */
  public static LocalDocument inMemory(InputStream source, IngestOptions options)
      throws IOException {
    return new LocalIngest(options).run(source, new Scratch.InMemory(), new Scratch.InMemory());
  }

  /** Keeps the chunks in the system's temporary folder, and closes the stream. */
  public static LocalDocument onDisk(InputStream source, IngestOptions options) throws IOException {
    return onDisk(source, options, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Keeps the chunks in temporary files in the folder, and closes the stream. */
  public static LocalDocument onDisk(InputStream source, IngestOptions options, Path folder)
      throws IOException {
    Files.createDirectories(folder);
    return new LocalIngest(options)
        .run(source, new Scratch.OnDisk(folder), new Scratch.OnDisk(folder));
  }

  private LocalDocument run(InputStream source, Scratch draftScratch, Scratch chunkScratch)
      throws IOException {
    try (source;
        draftScratch;
        runScratch;
        InputStream unpacked = Compression.unpack(source)) {
      tokenize(
          Splitter.open(unpacked, options.format(), options.dtd(), options.chunkBytes()),
          draftScratch);
      return seal(chunkScratch);
    } catch (IOException | RuntimeException e) {
      chunkScratch.close();
      throw e;
    }
  }

  private void tokenize(Splitter splitter, Scratch scratch) throws IOException {
    Prolog prolog = splitter.prolog();
    try (var pipeline = new Pipeline<Written<SliceReport>>(threads, this::addDraft)) {
      for (SourceSlice next; !chain.isComplete() && (next = splitter.next()) != null; ) {
        SourceSlice slice = threads == 1 ? next : next.copy();
        pipeline.submit(() -> scratch.write(out -> prolog.tokenize(slice, out, options.tiles())));
      }
      pipeline.drain();
    }
  }

  private void addDraft(Written<SliceReport> draft) {
    if (chain.isComplete()) {
      return;
    }
    if (!chain.add(draft.report())) {
      throw new IllegalStateException("one splitter's slices don't follow one another");
    }
    drafts.add(Draft.of(draft.bytes()));
  }

  private LocalDocument seal(Scratch scratch) {
    SpinePlan plan = chain.plan();
    List<Written<ChunkReport>> sealed = new ArrayList<>();
    try (var pipeline = new Pipeline<Written<ChunkReport>>(threads, sealed::add)) {
      for (int chunk = 0; chunk < plan.chunkCount(); chunk++) {
        ChunkPlan share = plan.chunk(chunk);
        pipeline.submit(() ->
            scratch.write(out -> drafts.get(share.chunk()).seal(share, incoming(share), out)));
      }
      pipeline.drain();
    }
    Manifest manifest = chain.finish(plan, sealed.stream().map(Written::report).toList());
    List<Chunk> chunks =
        sealed.stream().<Chunk>map(chunk -> ChunkFile.open(chunk.bytes())).toList();
    return new LocalDocument(manifest, chunks, scratch);
  }

  private List<MemorySegment> incoming(ChunkPlan share) {
    List<MemorySegment> runs = new ArrayList<>();
    for (Run run : share.incoming()) {
      Written<Run> moved =
          runScratch.write(out -> {
            drafts.get(run.source()).extract(run, out);
            return run;
          });
      runs.add(moved.bytes());
    }
    return runs;
  }
}
