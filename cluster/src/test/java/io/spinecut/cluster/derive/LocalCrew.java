package io.spinecut.cluster.derive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.proto.Drafting;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.rounds.proto.Input;
import io.spinecut.cluster.rounds.proto.Report;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.Passage;
import io.spinecut.formats.SliceChain;
import io.spinecut.formats.SliceReport;
import io.spinecut.results.store.FolderShelf;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.format.Chunks;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs tasks one after another on shelves in a folder, and tokenizes their slices. */
final class LocalCrew implements Crew {
  final List<String> stages = new ArrayList<>();
  long mostInputBytes;
  int openShelves;

  private final Path folder;
  private final int sliceBytes;
  private String exported = "";

  LocalCrew(Path folder, int sliceBytes) {
    this.folder = folder;
    this.sliceBytes = sliceBytes;
  }

  /** The new document, once it has been drafted. */
  String exported() {
    return exported;
  }

  @Override
  public int cores() {
    return 3;
  }

  @Override
  public int sliceBytes(long textBytes) {
    return sliceBytes;
  }

  @Override
  public int mostSliceBytes() {
    return sliceBytes;
  }

  @Override
  public StoredResults.Temporary newShelf() {
    File own = folder.resolve(UUID.randomUUID().toString()).toFile();
    assertThat(own.mkdir()).isTrue();
    openShelves++;
    return new StoredResults.Temporary(
        new FolderShelf(own.toPath()),
        () -> {
          Stream.of(own.listFiles()).forEach(file -> assertThat(file.delete()).isTrue());
          openShelves--;
        });
  }

  @Override
  public List<Report> run(String stage, int count, IntFunction<Task.Builder> tasks) {
    stages.add(stage);
    return IntStream.range(0, count).mapToObj(at -> run(tasks.apply(at).build())).toList();
  }

  private Report run(Task task) {
    List<Scatter> outputs = task.getOutletsList().stream().map(Scatter::new).toList();
    Report.Builder report = Report.newBuilder().setFindings(Steps.run(task, fetch(task), outputs));
    outputs.forEach(output -> report.addDeliveries(output.deliver(FolderShelf::open)));
    return report.build();
  }

  private List<Inlet> fetch(Task task) {
    mostInputBytes =
        Math.max(mostInputBytes, task.getInputsList().stream().mapToLong(Input::getBytes).sum());
    return task.getInputsList().stream().map(it -> Inlet.fetch(it, FolderShelf::open)).toList();
  }

  @Override
  public List<Findings> draft(Frame frame, int count, IntFunction<Task.Builder> tasks) {
    SliceChain chain = new SliceChain(Format.parse(frame.getFormat()));
    List<Draft> drafts = new ArrayList<>();
    for (int at = 0; at < count; at++) {
      Task task =
          tasks
              .apply(at)
              .setDrafting(Drafting.newBuilder().setFrame(frame).setSlice(at).setSlices(count))
              .build();
      Passage passage = Steps.spell(task, fetch(task).getFirst());
      var draft = new ByteArrayOutputStream();
      SliceReport report = passage.prolog().tokenize(passage.toSlice(), draft, TileLimits.DEFAULT);
      assertThat(report.error()).isNull();
      assertThat(chain.add(Passage.following(chain.boundary(), report))).isTrue();
      drafts.add(Draft.of(MemorySegment.ofArray(draft.toByteArray())));
    }
    export(chain, drafts);
    return Collections.nCopies(count, Findings.getDefaultInstance());
  }

  private void export(SliceChain chain, List<Draft> drafts) {
    SpinePlan plan = chain.plan();
    List<ChunkReport> reports = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    for (Draft draft : drafts) {
      ChunkPlan own = plan.chunk(chunks.size());
      List<MemorySegment> runs =
          own.incoming().stream()
              .map(run -> written(out -> drafts.get(run.source()).extract(run, out)))
              .toList();
      chunks.add(Chunks.open(written(out -> reports.add(draft.seal(own, runs, out)))));
    }
    var text = new ByteArrayOutputStream();
    try {
      Exporter.export(chain.finish(plan, reports), chunks::get, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    exported = text.toString(UTF_8).strip();
  }

  private static MemorySegment written(Consumer<OutputStream> writer) {
    var out = new ByteArrayOutputStream();
    writer.accept(out);
    return MemorySegment.ofArray(out.toByteArray());
  }
}
