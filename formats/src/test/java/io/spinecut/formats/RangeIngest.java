package io.spinecut.formats;

import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Ingests as several uploaders would: from guessed boundaries, with every message as bytes. */
final class RangeIngest {
  private final byte[] source;
  private final IngestOptions options;
  private final SliceChain chain;
  private final List<Draft> drafts = new ArrayList<>();
  private int guesses;
  private int refuted;

  RangeIngest(byte[] source, IngestOptions options) {
    this.source = source;
    this.options = options;
    chain = new SliceChain(options.format());
  }

  int guesses() {
    return guesses;
  }

  int refuted() {
    return refuted;
  }

  String outcome(int rangeBytes) {
    try {
      var in = new ByteArrayInputStream(source);
      Prolog prolog =
          Prolog.fromBytes(
              Splitter.open(in, options.format(), options.dtd(), 1).prolog().toBytes());
      List<Boundary> starts = new ArrayList<>(List.of(Boundary.START));
      for (int at = rangeBytes; at < source.length; at += rangeBytes) {
        int end = Math.min(source.length, at + Prolog.GUESS_WINDOW_BYTES);
        Boundary guess =
            prolog.guess(Arrays.copyOfRange(source, at, end), at, options.chunkBytes());
        if (guess != null && guess.offset() > starts.getLast().offset()) {
          starts.add(guess);
          guesses++;
        }
      }
      for (int range = 0; range < starts.size() && !chain.isComplete(); range++) {
        long stop = range + 1 < starts.size() ? starts.get(range + 1).offset() : Long.MAX_VALUE;
        if (!upload(prolog, starts.get(range), stop)) {
          refuted++;
          if (!upload(
              prolog, Wire.decode(Wire.encode(chain.boundary()::write), Boundary::read), stop)) {
            throw new AssertionError("a proven boundary was refused");
          }
        }
      }
      return seal();
    } catch (SpinecutException refusal) {
      return Outcome.of(refusal);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean upload(Prolog prolog, Boundary from, long stop) throws IOException {
    var rest = new ByteArrayInputStream(source, (int) from.offset(), source.length);
    Splitter splitter = Splitter.resume(rest, prolog, from, options.chunkBytes());
    splitter.stopAt(stop);
    for (SourceSlice slice; !chain.isComplete() && (slice = splitter.next()) != null; ) {
      ByteBuffer payload = slice.payload();
      int length = payload.remaining();
      byte[] buffer = new byte[length + Bytes.PADDING];
      payload.get(buffer, 0, length);
      var draft = new ByteArrayOutputStream();
      SliceReport report =
          prolog.tokenize(SourceSlice.of(slice.context(), buffer, length), draft, options.tiles());
      if (!chain.add(SliceReport.fromBytes(report.toBytes()))) {
        return false;
      }
      drafts.add(Draft.of(MemorySegment.ofArray(draft.toByteArray())));
    }
    return true;
  }

  private String seal() {
    SpinePlan plan = chain.plan();
    List<ChunkReport> reports = new ArrayList<>();
    List<MemorySegment> files = new ArrayList<>();
    for (int chunk = 0; chunk < plan.chunkCount(); chunk++) {
      List<MemorySegment> incoming = new ArrayList<>();
      for (Run run : plan.chunk(chunk).incoming()) {
        var out = new ByteArrayOutputStream();
        drafts.get(run.source()).extract(run, out);
        incoming.add(MemorySegment.ofArray(out.toByteArray()));
      }
      var out = new ByteArrayOutputStream();
      reports.add(drafts.get(chunk).seal(plan.chunk(chunk), incoming, out));
      files.add(MemorySegment.ofArray(out.toByteArray()));
    }
    return Outcome.nodes(
        chain.finish(plan, reports), files.stream().<Chunk>map(ChunkFile::open).toList());
  }
}
