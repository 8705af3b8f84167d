package io.spinecut.bench.designs;

import io.spinecut.bench.engine.Cpu;
import io.spinecut.formats.Format;
import io.spinecut.formats.SliceChain;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Spinecut's own ingest of XML, on the heap and on this thread, with each phase timed.
 *
 * @param sealMillis planning, moving runs and sealing
 * @param movedBytes the runs that would cross the network
 */
record PhasedIngest(
    Manifest manifest,
    List<Chunk> chunks,
    double tokenizeMillis,
    double sealMillis,
    long movedBytes) {

  static PhasedIngest of(SyntheticDocument document, int chunkBytes) throws IOException {
    double start = Cpu.millis();
    SliceChain chain = new SliceChain(Format.XML);
    List<Draft> drafts = new ArrayList<>();
    try (InputStream source = document.open(0, 1)) {
      Splitter splitter = Splitter.open(source, Format.XML, null, chunkBytes);
      for (SourceSlice slice; !chain.isComplete() && (slice = splitter.next()) != null; ) {
        var draft = new ByteArrayOutputStream();
        chain.add(splitter.prolog().tokenize(slice, draft, TileLimits.DEFAULT));
        drafts.add(Draft.of(MemorySegment.ofArray(draft.toByteArray())));
      }
    }
    double tokenized = Cpu.millis();
    SpinePlan plan = chain.plan();
    List<ChunkReport> reports = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    long moved = 0;
    for (int chunk = 0; chunk < plan.chunkCount(); chunk++) {
      ChunkPlan share = plan.chunk(chunk);
      List<MemorySegment> runs = new ArrayList<>();
      for (Run run : share.incoming()) {
        var extracted = new ByteArrayOutputStream();
        drafts.get(run.source()).extract(run, extracted);
        runs.add(MemorySegment.ofArray(extracted.toByteArray()));
        moved += extracted.size();
      }
      var sealed = new ByteArrayOutputStream();
      reports.add(drafts.get(chunk).seal(share, runs, sealed));
      chunks.add(ChunkFile.open(MemorySegment.ofArray(sealed.toByteArray())));
    }
    return new PhasedIngest(
        chain.finish(plan, reports), chunks, tokenized - start, Cpu.millis() - tokenized, moved);
  }
}
