package io.spinecut.query;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.spinecut.formats.Format;
import io.spinecut.formats.SliceChain;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes chunks and a manifest beside a {@code source}, in a folder named for its format. A second
 * argument gives the rows of a tile: a word index needs large ones.
 */
final class StoredVersionWriter {
  /** Small enough for a small source to have several chunks, and large enough for any codec. */
  private static final TileLimits TILES = new TileLimits(1_000, 16 << 10);

  private static final int CHUNKS = 3;

  private StoredVersionWriter() {}

  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    TileLimits tiles =
        arguments.length > 1
            ? new TileLimits(Integer.parseInt(arguments[1]), TILES.fragmentBytes())
            : TILES;
    Format format = Format.parse(folder.getFileName().toString());
    byte[] source = Files.readAllBytes(folder.resolve("source"));
    Splitter splitter =
        Splitter.open(new ByteArrayInputStream(source), format, null, source.length / CHUNKS);
    var chain = new SliceChain(format);
    List<Draft> drafts = new ArrayList<>();
    for (SourceSlice slice; (slice = splitter.next()) != null; ) {
      var draft = new ByteArrayOutputStream();
      chain.add(splitter.prolog().tokenize(slice, draft, tiles));
      drafts.add(Draft.of(MemorySegment.ofArray(draft.toByteArray())));
    }
    SpinePlan plan = chain.plan();
    List<ChunkReport> sealed = new ArrayList<>();
    for (int chunk = 0; chunk < plan.chunkCount(); chunk++) {
      List<MemorySegment> incoming = new ArrayList<>();
      for (Run run : plan.chunk(chunk).incoming()) {
        var moved = new ByteArrayOutputStream();
        drafts.get(run.source()).extract(run, moved);
        incoming.add(MemorySegment.ofArray(moved.toByteArray()));
      }
      try (OutputStream out = Files.newOutputStream(folder.resolve(chunk + ".chunk"), CREATE_NEW)) {
        sealed.add(drafts.get(chunk).seal(plan.chunk(chunk), incoming, out));
      }
    }
    Files.write(folder.resolve("manifest"), chain.finish(plan, sealed).toBytes(), CREATE_NEW);
  }
}
