package io.spinecut.bench.disk;

import io.spinecut.bench.engine.FormOptions;
import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cluster.storage.Disk;
import io.spinecut.cluster.storage.LocalDisk;
import io.spinecut.query.Query;
import io.spinecut.query.TaskRunner;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.reference.workload.dump.DumpWorkload;
import io.spinecut.synthetic.dump.Dump;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench scarce}. */
@Command(
    description =
        "Ask the busy hour's forms, one at a time and most often of a few documents, where more is"
            + " stored than this machine's memory holds. It needs Linux, and no cluster.",
    footer = "  spinecut bench scarce --dir /data/scarce --copies 16 --ingest-megabytes 8")
public final class ScarceCommand extends BaseCommand {
  private static final int CHUNK_BYTES = 16 << 20;

  /** Files that have been written stay until there are so many megabytes of them for each copy. */
  private static final int KEPT_MEGABYTES = 256;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "On the disk to measure. Chunks and answers stay there for later runs.")
  private Path dir;

  @Option(names = "--megabytes", paramLabel = "N", description = "Of each document. Default: 256.")
  private int megabytes = 256;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "Documents of each schema. Default: 1, which should fit in memory.")
  private int copies = 1;

  @Option(
      names = "--queries",
      paramLabel = "N",
      description = "To time, after as many that fill the cache. Default: 1000.")
  private int queries = 1_000;

  @Option(
      names = "--ingest-megabytes",
      paramLabel = "N",
      description = "Write so much before each query, as an ingest stores chunks. Default: 0.")
  private int ingestMegabytes;

  @Option(names = "--seed", paramLabel = "N", description = "Of the queries' order. Default: 1.")
  private long seed = 1;

  @Mixin private FormOptions forms = new FormOptions();

  private record Document(OneWorker worker, DumpWorkload workload, List<DumpForm> forms) {}

  private record Asked(boolean searchesText, double millis, long diskBytes) {}

  public ScarceCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (megabytes < 1
        || copies < 1
        || queries < 1
        || ingestMegabytes < 0
        || ingestMegabytes > KEPT_MEGABYTES) {
      throw new UsageException(
          "--megabytes, --copies and --queries are at least 1, and --ingest-megabytes 0 to "
              + KEPT_MEGABYTES);
    }
    List<Document> documents = store();
    Disk disk = new LocalDisk(dir.resolve("ingest"));
    Random random = new Random(seed);
    byte[] chunk = new byte[ingestMegabytes * 1_000_000];
    List<Asked> timed = new ArrayList<>();
    for (int done = 0; done < 2 * queries; done++) {
      if (chunk.length > 0) {
        write(chunk, "chunk-" + done % (copies * KEPT_MEGABYTES / ingestMegabytes), disk);
      }
      // The nth document is asked about 1/n times as often as the first.
      Document document =
          documents.get((int) Math.pow(documents.size() + 1, random.nextDouble()) - 1);
      Asked asked = ask(document, random);
      if (done >= queries) {
        timed.add(asked);
      }
    }
    for (Document document : documents) {
      document.worker.close();
    }
    report(timed);
  }

  /** Nothing of them is in memory at first. */
  private List<Document> store() throws IOException {
    Files.createDirectories(dir);
    TaskRunner runner = new TaskRunner();
    List<Document> documents = new ArrayList<>();
    long bytes = 0;
    int schemas = 0;
    for (var schema : forms.chosen().entrySet()) {
      Dump dump = Dump.ofSize(schema.getKey(), megabytes * 1_000_000L, 1);
      StoredDump first = StoredDump.of(dump, CHUNK_BYTES, dir);
      DumpWorkload workload = new DumpWorkload(dump, dir);
      schemas++;
      for (int copy = 0; copy < copies; copy++) {
        StoredDump stored = copy == 0 ? first : first.copy(copy);
        stored.evict();
        bytes += stored.manifest().storedBytes();
        var worker = new OneWorker(stored, Design.PLANNED, runner, null);
        documents.add((copy + 1) * schemas - 1, new Document(worker, workload, schema.getValue()));
      }
      first.evict();
    }
    terminal.println(documents.size() + " documents take " + bytes / 1_000_000 + " MB.");
    return documents;
  }

  private static void write(byte[] bytes, String name, Disk disk) throws IOException {
    try (Disk.Output out = disk.create("partial")) {
      out.write(bytes, 0, bytes.length);
      out.sync();
    }
    disk.move("partial", name);
  }

  private static Asked ask(Document document, Random random) throws IOException {
    double left = random.nextDouble(document.forms.stream().mapToDouble(DumpForm::share).sum());
    int at = 0;
    for (; at + 1 < document.forms.size() && left >= document.forms.get(at).share(); at++) {
      left -= document.forms.get(at).share();
    }
    DumpForm form = document.forms.get(at);
    CheckedQuery query =
        document.workload.query(form, random.nextInt(document.workload.variants(form)));
    long bytes = PageCache.bytesRead();
    long start = System.nanoTime();
    var _ = document.worker.run(query);
    double millis = (System.nanoTime() - start) / 1e6;
    return new Asked(
        Query.parse(query.text()).searchesText(), millis, PageCache.bytesRead() - bytes);
  }

  private void report(List<Asked> timed) throws IOException {
    var table = new TextTable("queries", "count", "median ms", "p90", "p99", "MB from disk");
    for (boolean searches : List.of(false, true)) {
      List<Asked> some = timed.stream().filter(it -> it.searchesText == searches).toList();
      if (!some.isEmpty()) {
        Waits waits = new Waits(some.stream().mapToDouble(Asked::millis));
        table.row(
            searches ? "searches" : "others",
            some.size(),
            Waits.format(waits.median()),
            Waits.format(waits.percentile(90)),
            Waits.format(waits.percentile(99)),
            some.stream().mapToLong(Asked::diskBytes).sum() / 1_000_000);
      }
    }
    table.print(terminal);
  }
}
