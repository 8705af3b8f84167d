package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Text;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent writers and readers. Two documents gain versions and lose old ones; a third is also
 * removed whole, at any moment, and so shows less about durability. A fourth is written with {@code
 * If-Match}, and loses its versions to retention. A fifth is so small that a query on it can end
 * before its ID is pinned.
 */
public final class Workload extends Load {
  static final int NODES = 3_000;

  private static final int SMALL_NODES = 100;
  private static final int WRITERS = 3;
  private static final int READERS = 8;
  private static final int TOKEN_MAKERS = 3;
  private static final int QUERIES_OF_ONE_FORM = 6;
  private static final int KEPT_VERSIONS = 5;
  private static final int TURNS_FOR_A_COMPACTION = 100;

  private enum Use {
    KEPT,
    SCRATCH,
    GUARDED,
    /** Written only by an earlier release. */
    INHERITED
  }

  private record Document(String name, boolean json, Use use, int nodes) {}

  private final List<Document> documents;
  private final String repeated;
  private final Growers growers;
  private final Growers pausingGrowers;
  private final Growers wasters;
  private final SetReaders sets;
  private final Derivers derivers;
  private final Importers importers;
  private final Quitters quitters;
  private final Editors editors;
  private final Erasers erasers;
  private final Random erasing;

  /**
   * Starts the clients. A reader rests for up to {@code pause} after a query, a writer longer. The
   * documents grow with {@code scale}. The shelf holds what an earlier release left, if anything.
   */
  public Workload(Api api, Shelf shelf, long seed, Duration pause, int scale) {
    this(api, shelf, seed, pause, scale, null);
  }

  /** The same, with a server that the workers may fetch from. */
  public Workload(
      Api api, Shelf shelf, long seed, Duration pause, int scale, @Nullable SourceServer sources) {
    super(api, shelf, pause);
    repeated = "repeated-" + seed;
    documents =
        Stream.concat(
                Stream.of(
                    new Document("xml-" + seed, false, Use.KEPT, NODES * scale),
                    new Document("json-" + seed, true, Use.KEPT, NODES * scale),
                    new Document("scratch-" + seed, false, Use.SCRATCH, NODES * scale),
                    new Document("guarded-" + seed, true, Use.GUARDED, NODES * scale),
                    new Document("small-" + seed, true, Use.KEPT, SMALL_NODES)),
                shelf.versions().stream()
                    .map(old -> new Document(old.document(), old.recipe().json(), Use.INHERITED, 0))
                    .distinct())
            .toList();
    Random seeds = new Random(seed);
    for (int i = 0; i < WRITERS + READERS; i++) {
      boolean writes = i < WRITERS;
      start(writes ? this::write : this::read, new Random(seeds.nextLong()), writes ? 20 : 1);
    }
    for (int i = 0; i < TOKEN_MAKERS; i++) {
      start(new Guests(api)::take, new Random(seeds.nextLong()), 2);
    }
    start(new Burst(api, shelf)::take, new Random(seeds.nextLong()), 50);
    start(this::askOneForm, new Random(seeds.nextLong()), 25);
    Downloader downloader = new Downloader(api, shelf);
    start(downloader::take, new Random(seeds.nextLong()), 2);
    start(downloader::take, new Random(seeds.nextLong()), 2);
    start(
        (client, random) -> {
          Recipe recipe =
              Recipe.draw(random, random.nextBoolean(), NODES * scale, Recipe.Spelling.PLAIN);
          String name = "outlived-" + recipe.format() + "-" + seed;
          downloader.download(
              client, downloader.outlive(client, name, recipe, random), random, false);
        },
        new Random(seeds.nextLong()),
        20);
    start(new Twins(api, "twins-" + seed, scale)::take, new Random(seeds.nextLong()), 100);
    start(new Doomed(api, "doomed-" + seed)::take, new Random(seeds.nextLong()), 100);
    Rivals rivals = new Rivals(api, "rivals-" + seed);
    start(
        (client, random) -> {
          // An uploader may wait a minute for its rival, and the next round need not.
          excuseThisStep();
          rivals.take(client, random);
        },
        new Random(seeds.nextLong()),
        600);
    Repeaters repeaters = new Repeaters(api, repeated, new Random(seeds.nextLong()));
    start((_, random) -> repeaters.take(random), new Random(seeds.nextLong()), 40);
    growers = new Growers(api, "grown-" + seed, false);
    start(growers::take, new Random(seeds.nextLong()), 5);
    sets = new SetReaders(api, "set-" + seed + "-");
    start(sets::take, new Random(seeds.nextLong()), 10);
    derivers = new Derivers(api, seed);
    start(derivers::take, new Random(seeds.nextLong()), 20);
    pausingGrowers = new Growers(api, "compacted-" + seed, true);
    start(pausingGrowers::take, new Random(seeds.nextLong()), 5);
    importers = new Importers(api, "imported-" + seed, sources);
    start(importers::take, new Random(seeds.nextLong()), 10);
    wasters = new Growers(api, "wasteful-" + seed, false);
    start(
        (client, random) -> wasters.provokeCompaction(client, random, scale),
        new Random(seeds.nextLong()),
        5);
    quitters = new Quitters(api, "quit-" + seed);
    start(quitters::take, new Random(seeds.nextLong()), 10);
    Client reusing = new Client(api.reusing(), new Random(seeds.nextLong()));
    start((_, random) -> read(reusing, random), new Random(seeds.nextLong()), 1);
    editors = new Editors(api, "edited-" + seed);
    start(editors::take, new Random(seeds.nextLong()), 10);
    erasers = new Erasers(api, "erased-" + seed);
    erasing = new Random(-seed);
  }

  /** Starts a client that purges beside reads and appends. No node may be of an earlier release. */
  public void erase() {
    Step step =
        (client, random) -> {
          // A purge waits for every voter's log, and the next round need not.
          excuseThisStep();
          erasers.take(client, random);
        };
    start(step, erasing, 100);
  }

  /** From now on, the editor also purges its document. */
  public void purgeToo() {
    editors.purgeToo();
  }

  /** Records, and returns, whether some answer has come from a projection, or soon does. */
  public boolean awaitProjection() throws IOException, InterruptedException {
    return Deadline.await(
        api.history(),
        Promise.RUN_IS_MEANINGFUL,
        "after the last fault, for an answer from a projection",
        () -> Optional.of("none has come").filter(_ -> editors.projectedAnswers() == 0));
  }

  /** Sends one coordinator several queries at once, which differ only in their literals. */
  private void askOneForm(Client client, Random random) throws InterruptedException {
    Document document = any(documents, random);
    Question.Kind kind =
        random.nextInt(3) == 0 ? Question.Kind.LITERALS : Question.draw(random).kind();
    String url = client.anyUrl();
    List<Ask> asks =
        Stream.generate(() ->
                Client.newAsk(document.name(), document.json(), Question.draw(kind, random), 0))
            .limit(QUERIES_OF_ONE_FORM)
            .toList();
    try (ExecutorService beside = Executors.newCachedThreadPool()) {
      for (Ask ask : asks) {
        var _ = beside.submit(() -> api.ask(url, ask, true, 3_000));
      }
    }
    for (Ask ask : asks) {
      client.query(ask);
    }
  }

  /**
   * Records, and returns, whether the version that is due, or the next, is soon compacted, and
   * whether random appends have led to a compaction too. The clients go on.
   */
  public boolean awaitCompaction() throws IOException, InterruptedException {
    int before = wasters.compactions();
    return Deadline.await(
            api.history(),
            Promise.CONVERSION_ENDS,
            "after the last fault, for a compaction",
            () ->
                wasters.compactions() > before
                    ? Optional.empty()
                    : Optional.of("a wasteful version is not compacted"))
        && awaitCompactionOfRandomAppends();
  }

  /** It counts turns, since a starved host takes minutes over the appends that give cause. */
  private boolean awaitCompactionOfRandomAppends() throws IOException, InterruptedException {
    boolean goesOn = true;
    int lastTurn = pausingGrowers.turns() + TURNS_FOR_A_COMPACTION;
    while (goesOn && pausingGrowers.compactions() == 0 && pausingGrowers.turns() < lastTurn) {
      int turn = pausingGrowers.turns();
      goesOn =
          Deadline.await(
              api.history(),
              Promise.RECOVERS_UNATTENDED,
              "for a turn of appends",
              () -> Optional.of("it has not ended").filter(_ -> pausingGrowers.turns() == turn));
    }
    return api.history()
        .observe(
            Promise.CONVERSION_ENDS,
            pausingGrowers.compactions() > 0,
            "%d turns of random appends led to %d compactions"
                .formatted(pausingGrowers.turns(), pausingGrowers.compactions()));
  }

  private void write(Client client, Random random) throws InterruptedException {
    Document document = any(documents, random);
    if (document.use() == Use.INHERITED) {
      tend(client, document, random);
      return;
    }
    Recipe recipe =
        Recipe.draw(
            random,
            document.json(),
            document.nodes(),
            random.nextInt(3) == 0
                ? Recipe.Spelling.PLAIN
                : any(List.of(Recipe.Spelling.values()), random));
    var upload =
        new Api.Upload(
            document.name(), Client.newId(), recipe, condition(client, document, random));
    Optional<Saved> saved = store(client, upload, random);
    if (saved.isPresent() && document.use() == Use.KEPT) {
      shelf.add(saved.get());
    }
    if (saved.isPresent() && document.use() == Use.GUARDED && upload.ifMatch() == 0) {
      client.persist(url -> api.retain(url, document.name(), KEPT_VERSIONS));
    }
    List<Saved> versions = shelf.versions(document.name());
    if (!versions.isEmpty() && random.nextInt(6) == 0) {
      client.queryByCommand(fresh(document, random, 0));
    } else {
      client.query(fresh(document, random, 0));
    }
    if (!versions.isEmpty() && random.nextInt(3) == 0) {
      sendAgain(client, any(versions, random), random);
    }
    if (document.use() == Use.SCRATCH && random.nextInt(3) == 0) {
      client.remove(document.name());
    }
    if (versions.size() > KEPT_VERSIONS) {
      // The first version is never removed, so that one lives through every fault.
      remove(client, versions.get(1));
    }
  }

  /** Now and then removes a version, which may be in the midst of its conversion. */
  private void tend(Client client, Document document, Random random) throws InterruptedException {
    List<Saved> versions = shelf.versions(document.name());
    sendAgain(client, any(versions, random), random);
    if (versions.size() > KEPT_VERSIONS && random.nextInt(6) == 0) {
      remove(client, any(versions, random));
    }
  }

  private void sendAgain(Client client, Saved earlier, Random random) throws InterruptedException {
    if (random.nextBoolean()) {
      client.overwrite(earlier, shelf);
    }
    client.ingest(earlier.document(), earlier.key(), earlier.recipe());
  }

  private void remove(Client client, Saved old) throws InterruptedException {
    if (shelf.withdraw(old)) {
      client.persist(url -> api.remove(url, old.document(), old.version()));
    }
  }

  /** Many uploads follow a first try that broke off, was aborted, or whose client gave up. */
  private Optional<Saved> store(Client client, Api.Upload upload, Random random)
      throws InterruptedException {
    byte[] source = new Text(upload.recipe()).source();
    Recipe.Spelling spelling = upload.recipe().spelling();
    boolean hasRanges = spelling != Recipe.Spelling.GZIP && spelling != Recipe.Spelling.UTF_16;
    boolean isAborted = false;
    switch (random.nextInt(6)) {
      case 0 -> api.put(client.anyUrl(), upload, source, random.nextInt(source.length));
      case 1 -> {
        Duration patience = Duration.ofMillis(random.nextInt(1_000));
        api.put(client.anyUrl(), upload, source, source.length, patience);
      }
      case 2 -> {
        if (hasRanges) {
          client.abort(upload, source);
          isAborted = true;
        }
      }
      default -> {}
    }
    int style = random.nextInt(12);
    if (style == 0) {
      boolean parts = hasRanges && !upload.recipe().mustBeRefused() && random.nextBoolean();
      return parts ? client.ingestInParts(upload) : client.ingestByCommand(upload);
    }
    if (hasRanges && style % 2 == 1) {
      return client.upload(upload);
    }
    return isAborted ? client.ingestAnew(upload) : client.ingest(upload);
  }

  /** Most often the latest version, for which writers then race. */
  private static long condition(Client client, Document document, Random random)
      throws InterruptedException {
    List<Long> versions =
        document.use() == Use.GUARDED ? client.list(document.name()).versions() : List.of();
    if (versions.isEmpty()) {
      return 0;
    }
    return random.nextInt(5) == 0 ? any(versions, random) : Collections.max(versions);
  }

  private void read(Client client, Random random) throws InterruptedException {
    Document document = any(documents, random);
    List<Saved> versions = shelf.versions(document.name());
    Optional<Ask> earlier = shelf.earlierAsk(random);
    int choice = random.nextInt(100);
    if (choice < 3) {
      client.list(document.name());
    } else if (choice < 28 && earlier.isPresent()) {
      revisit(client, earlier.get(), random);
    } else if (choice >= 96 && !versions.isEmpty()) {
      client.export(any(versions, random));
    } else if (choice >= 84 && !versions.isEmpty()) {
      client.browse(any(versions, random), shelf);
    } else if (choice >= 81 && !versions.isEmpty()) {
      client.stumble(any(versions, random));
    } else {
      long version = choice < 50 && !versions.isEmpty() ? any(versions, random).version() : 0;
      Ask ask = fresh(document, random, version);
      if (random.nextInt(5) == 0) {
        // Leaves it running on one coordinator while another is asked for the same ID.
        api.ask(client.anyUrl(), ask, true, 0);
      } else if (random.nextInt(10) == 0) {
        api.hurry(client.anyUrl(), ask, random.nextInt(1, 50));
      } else if (random.nextInt(5) == 0) {
        client.race(ask, random.nextBoolean() ? ask : rival(ask, random));
      }
      client.query(ask);
    }
  }

  private void revisit(Client client, Ask ask, Random random) throws InterruptedException {
    switch (random.nextInt(10)) {
      case 0 -> api.cancel(client.anyUrl(), ask);
      case 1 -> client.query(rival(ask, random));
      case 2, 3, 4 -> api.ask(client.anyUrl(), ask, false, 3_000);
      default -> client.query(ask);
    }
  }

  private static Ask rival(Ask ask, Random random) {
    Question question =
        random.nextBoolean() ? Question.draw(ask.question().kind(), random) : Question.draw(random);
    return new Ask(ask.id(), ask.document(), ask.json(), question, ask.version());
  }

  private Ask fresh(Document document, Random random, long version) {
    Ask ask = Client.newAsk(document.name(), document.json(), Question.draw(random), version);
    shelf.add(ask);
    return ask;
  }

  private static <T> T any(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  /**
   * Lets the clients finish, then reads back everything that should have survived. Returns whether
   * that ended in time.
   */
  public boolean finish(Duration limit) throws InterruptedException {
    return Deadline.observe(
        api.history(),
        Promise.RECOVERS_UNATTENDED,
        "the last requests get their replies",
        limit,
        () -> {
          stop();
          Client client = new Client(api, new Random(0));
          for (Document document : documents) {
            client.list(document.name());
          }
          for (Saved saved : shelf.versions()) {
            client.examine(saved);
          }
          growers.examineAll(client);
          pausingGrowers.examineAll(client);
          wasters.examineAll(client);
        });
  }

  /** Removes every document and stored result, and returns whether that ended in time. */
  public boolean removeAll() throws InterruptedException {
    Client client = new Client(api, new Random(0));
    return Deadline.observe(
        api.history(),
        Promise.RECOVERS_UNATTENDED,
        "the documents are removed",
        Deadline.LIMIT,
        () -> {
          for (Document document : documents) {
            client.remove(document.name());
          }
          client.remove(repeated);
          client.remove(wasters.document());
          client.remove(importers.document());
          client.remove(growers.document());
          client.remove(pausingGrowers.document());
          for (String member : sets.documents()) {
            client.remove(member);
          }
          client.remove(quitters.document());
          client.remove(editors.document());
          client.remove(erasers.document());
          for (String document : derivers.documents()) {
            client.remove(document);
          }
          // A request that got no reply may have had rows stored after their first release.
          for (Api.Paging table : shelf.tables()) {
            client.release(table);
          }
        });
  }
}
