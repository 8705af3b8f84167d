package io.spinecut.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.proto.ChunkCopies;
import io.spinecut.cluster.ingest.proto.ConvertRequest;
import io.spinecut.cluster.ingest.proto.DraftCopies;
import io.spinecut.cluster.ingest.proto.ExtractRequest;
import io.spinecut.cluster.ingest.proto.ProbeRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.ingest.proto.SealRequest;
import io.spinecut.cluster.ingest.proto.TokenizeRequest;
import io.spinecut.cluster.rpc.Buffers;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.PausingOutput;
import io.spinecut.tree.format.NodeDigest;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.splice.Edits;
import io.spinecut.tree.splice.Probe;
import io.spinecut.tree.splice.Rewrite;
import io.spinecut.tree.splice.Site;
import io.spinecut.tree.splice.Survey;
import io.spinecut.tree.splice.UpdateTask;
import io.spinecut.tree.write.ChunkConverter;
import io.spinecut.tree.write.Draft;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** A worker's side of {@link IngestService}. */
public final class IngestWorker {
  /** Where long computations run. They never wait for another node. */
  public interface Compute {
    byte[] run(Supplier<byte[]> work);

    /** Called by the work each time that it writes. It may wait for queries. */
    default void giveWay() {}
  }

  private final WorkerStore store;
  private final StorageService files;
  private final IngestService.Network network;
  private final Compute compute;
  private final TileLimits tiles;

  /** {@code files} is this worker's own service. */
  public IngestWorker(
      WorkerStore store,
      StorageService files,
      IngestService.Network network,
      Compute compute,
      TileLimits tiles) {
    this.store = store;
    this.files = files;
    this.network = network;
    this.compute = compute;
    this.tiles = tiles;
  }

  /**
   * The buffer starts with the payload, and has room for the tokenizer's padding after it.
   *
   * @param read told once the buffer is of no more use, which is before the draft is synced
   */
  public Product tokenize(TokenizeRequest request, byte[] buffer, Runnable read) {
    SourceSlice slice =
        SourceSlice.of(request.getContext().toByteArray(), buffer, request.getPayloadBytes());
    Product.Builder digested = Product.newBuilder();
    Product draft =
        produce(
            content ->
                store.write(
                    request.getTarget(), FileName.Kind.DRAFT, slice.from().offset(), content),
            out -> {
              Prolog prolog = Heap.within(() -> prolog(request));
              if (prolog.charset().equals(UTF_8)) {
                var digest = new SourceDigest(slice.from().offset());
                digest.update(slice.bytes(), slice.start(), slice.end());
                digested.setDigest(ByteString.copyFrom(digest.toBytes()));
              }
              return prolog.tokenize(slice, out, tiles).toBytes();
            },
            read);
    return digested.mergeFrom(draft).build();
  }

  /** Drafts a slice that this worker has cut itself. */
  public Product draft(Target target, Prolog prolog, SourceSlice slice) {
    return produce(
        content -> store.write(target, FileName.Kind.DRAFT, slice.from().offset(), content),
        out -> prolog.tokenize(slice, out, tiles).toBytes(),
        () -> {});
  }

  private static Prolog prolog(TokenizeRequest request) {
    Heap.expect(Prolog.heapBytes(request.getProlog().size()) / 2);
    return Prolog.fromBytes(request.getProlog().toByteArray());
  }

  public void extract(ExtractRequest request, OutputStream out) {
    Run run =
        new Run(
            request.getSource(),
            request.getTarget(),
            request.getOpens(),
            request.getFirst(),
            request.getLevels());
    store.withMapped(
        request.getHolding(),
        FileName.parse(request.getDraft()),
        bytes -> {
          Draft.of(bytes).extract(run, out);
          return run;
        });
  }

  public Product seal(SealRequest request) {
    DraftCopies own = request.getOwn();
    Holding drafts = bring(own.getFile(), own.getSourcesList(), request.getTarget());
    ChunkPlan plan = ChunkPlan.fromBytes(request.getPlan().toByteArray());
    List<ByteBuffer> fetched = new ArrayList<>();
    for (Run run : plan.incoming()) {
      fetched.add(fetch(run, request.getIncoming(fetched.size()), drafts));
    }
    List<MemorySegment> runs = fetched.stream().map(MemorySegment::ofBuffer).toList();
    Product product =
        store.withMapped(
            drafts,
            FileName.parse(own.getFile()),
            bytes -> seal(request, Draft.of(bytes), plan, runs));
    fetched.forEach(Buffers.SHARED::give);
    return product;
  }

  private Product seal(SealRequest request, Draft draft, ChunkPlan plan, List<MemorySegment> runs) {
    Function<OutputStream, byte[]> sealer = out -> draft.seal(plan, runs, out).toBytes();
    return request.getDiscard()
        ? reportOf(() -> sealer.apply(OutputStream.nullOutputStream()))
        : writeChunk(request.getTarget(), plan.chunk(), sealer);
  }

  /** Makes sure that a file is among the drafts of the target's upload, and returns those. */
  private Holding bring(String file, List<Source> sources, Target target) {
    Holding drafts = Holdings.drafts(target.getHolding().getUpload());
    files.fill(
        FillRequest.newBuilder()
            .setTarget(Holdings.target(target.getDisk(), drafts))
            .addFiles(file)
            .addAllSources(sources)
            .build());
    return drafts;
  }

  /** Where this worker has a chunk, which it copies if need be. */
  private Holding find(FileName file, Holding own, List<Source> sources, Target target) {
    return !own.getUpload().isEmpty() && files.list(own).contains(file)
        ? own
        : bring(file.toString(), sources, target);
  }

  public Product probe(ProbeRequest request) {
    return reading(
        List.of(request.getChunk()),
        request.getTarget(),
        new ArrayList<>(),
        chunks -> reportOf(() -> answer(request, chunks.getFirst())));
  }

  private byte[] answer(ProbeRequest request, Chunk chunk) {
    if (!request.getSurvey().isEmpty()) {
      return Survey.fromBytes(request.getSurvey().toByteArray())
          .run(chunk, compute::giveWay)
          .toBytes();
    }
    var probe = new Probe(request.getSlot(), request.getForText(), request.getAt());
    return probe.run(chunk).map(Site::toBytes).orElse(new byte[0]);
  }

  public Product rewrite(RewriteRequest request) {
    Rewrite rewrite = Rewrite.fromBytes(request.getPlan().toByteArray());
    List<Integer> inputs = rewrite.inputs();
    Target target = request.getTarget();
    return reading(
        request.getInputsList(),
        target,
        new ArrayList<>(),
        chunks -> {
          IntFunction<Chunk> byNumber = chunk -> chunks.get(inputs.indexOf(chunk));
          Function<OutputStream, byte[]> writer =
              out -> rewrite.run(byNumber, tiles, out, compute::giveWay).toBytes();
          if (!request.hasNumber()) {
            return reportOf(() -> writer.apply(OutputStream.nullOutputStream()));
          }
          Product product = writeChunk(target, request.getNumber(), writer);
          if (request.getChecked()) {
            check(rewrite, byNumber, target.getHolding(), product);
          }
          return product;
        });
  }

  /** Runs an {@link UpdateTask}, given the edits of each of its inputs. */
  public Product update(RewriteRequest request, List<Edits> edits) {
    UpdateTask task = UpdateTask.fromBytes(request.getPlan().toByteArray());
    List<Integer> inputs = task.inputs();
    return reading(
        request.getInputsList(),
        request.getTarget(),
        new ArrayList<>(),
        chunks -> {
          Function<OutputStream, byte[]> writer =
              out ->
                  task.run(
                      chunk -> chunks.get(inputs.indexOf(chunk)),
                      chunk -> edits.get(inputs.indexOf(chunk)),
                      tiles,
                      out,
                      compute::giveWay);
          return request.hasNumber()
              ? writeChunk(request.getTarget(), request.getNumber(), writer)
              : reportOf(() -> writer.apply(OutputStream.nullOutputStream()));
        });
  }

  private void check(Rewrite rewrite, IntFunction<Chunk> inputs, Holding holding, Product made) {
    var result = Rewrite.Result.fromBytes(made.getReport().toByteArray());
    store.withMapped(
        holding,
        FileName.parse(made.getFile()),
        bytes ->
            reportOf(() -> {
              rewrite.check(inputs, result, ChunkFile.open(bytes), compute::giveWay);
              return new byte[0];
            }));
  }

  /** Maps the chunks that aren't open yet, for as long as the reader runs. */
  private Product reading(
      List<ChunkCopies> wanted,
      Target target,
      List<Chunk> opened,
      Function<List<Chunk>, Product> reader) {
    if (opened.size() == wanted.size()) {
      return reader.apply(opened);
    }
    ChunkCopies next = wanted.get(opened.size());
    FileName file = FileName.parse(next.getFile());
    return store.withMapped(
        find(file, next.getOwn(), next.getSourcesList(), target),
        file,
        bytes -> {
          opened.add(ChunkFile.open(bytes));
          return reading(wanted, target, opened, reader);
        });
  }

  private Product writeChunk(Target target, long number, Function<OutputStream, byte[]> writer) {
    return produce(
        content -> store.write(target, FileName.Kind.CHUNK, number, content),
        out -> WorkerStore.readMapping(() -> writer.apply(out)),
        () -> {});
  }

  private Product reportOf(Supplier<byte[]> work) {
    byte[] report = compute.run(() -> WorkerStore.readMapping(work));
    return Product.newBuilder().setReport(ByteString.copyFrom(report)).build();
  }

  public Product convert(ConvertRequest request) {
    FileName file = FileName.parse(request.getFile());
    Target target = request.getTarget();
    Holding holding = find(file, request.getOwn(), request.getSourcesList(), target);
    return store.withCopy(
        holding,
        file,
        old -> {
          Product product =
              writeChunk(
                  target, file.number(), out -> ChunkConverter.convert(old, out, tiles).toBytes());
          byte[] written =
              store.withMapped(
                  target.getHolding(), FileName.parse(product.getFile()), this::digest);
          if (!Arrays.equals(written, digest(old))) {
            throw Manifest.conversionDiffers();
          }
          return product;
        });
  }

  private byte[] digest(MemorySegment chunk) {
    return compute.run(() -> WorkerStore.readMapping(() -> NodeDigest.of(chunk, compute::giveWay)));
  }

  /** Reads a run from this worker's own copy of its draft, or else from another's. */
  private ByteBuffer fetch(Run run, DraftCopies draft, Holding own) {
    ExtractRequest.Builder request =
        ExtractRequest.newBuilder()
            .setDraft(draft.getFile())
            .setSource(run.source())
            .setTarget(run.target())
            .setOpens(run.opens())
            .setFirst(run.first())
            .setLevels(run.levels());
    try {
      RunBytes local = new RunBytes();
      extract(request.setHolding(own).build(), local);
      return local.finish();
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        throw e;
      }
    }
    return Copies.firstOf(
        FileName.parse(draft.getFile()),
        draft.getSourcesList(),
        source ->
            network
                .ingest(source.getAddress())
                .extract(request.setHolding(source.getHolding()).build()));
  }

  /** Only the writer takes a turn at computing, so the next one starts while this file syncs. */
  private Product produce(
      Function<WorkerStore.Content, FileName> storer,
      Function<OutputStream, byte[]> writer,
      Runnable written) {
    Product.Builder product = Product.newBuilder();
    FileName file =
        storer.apply(out -> {
          product.setReport(
              ByteString.copyFrom(
                  compute.run(() -> writer.apply(new PausingOutput(out, compute::giveWay)))));
          written.run();
        });
    return product.setFile(file.toString()).build();
  }
}
