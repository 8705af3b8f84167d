package io.spinecut.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes backups into one folder by the command line. It kills the first midway, and resumes it.
 * Each later one keeps one or two, so the folder is set aside after each.
 */
final class Archivist {
  private static final int FILES_BEFORE_THE_BREAK = 5;

  /** A whole backup, a copy of its folder, and when it was taken. */
  record Taken(String id, Path folder, long start, long end) {}

  private final Api api;
  private final Path dir;
  private final Path target;
  private final List<Taken> taken = new CopyOnWriteArrayList<>();
  private boolean hasRepeated;

  Archivist(Api api, Path dir) {
    this.api = api;
    this.dir = dir;
    target = dir.resolve("backups");
  }

  /** Oldest first. */
  List<Taken> taken() {
    return List.copyOf(taken);
  }

  /** The folder as the killed backup left it. */
  Path broken() {
    return dir.resolve("backup-broken");
  }

  void take(Client client, Random random) throws IOException, InterruptedException {
    if (!taken.isEmpty()) {
      backUp(client, random, "--keep", taken.size() % 3 == 1 ? "1" : "2");
      return;
    }
    Shell.run("rm", "-rf", target, broken());
    Reply killed = run(random, () -> files().size() >= FILES_BEFORE_THE_BREAK);
    Map<String, FileTime> copied = new HashMap<>();
    for (String name : files()) {
      copied.put(name, writtenAt(name));
    }
    if (killed.status() != 0) {
      expect(killed.succeeded() || killed.undecided(), "a backup to be killed: " + killed);
      return;
    }
    Reply whole = client.persist(_ -> run(random, () -> false, "--verify"));
    if (whole.succeeded()) {
      // The kill came too late, so the next turn tries again.
      return;
    }
    expect(whole.code().equals("NO_SUCH_BACKUP"), "a killed backup is not listed: " + whole);
    Shell.run("cp", "-al", target, broken());
    backUp(client, random);
    int kept = 0;
    for (var file : copied.entrySet()) {
      kept += writtenAt(file.getKey()).equals(file.getValue()) ? 1 : 0;
    }
    expect(
        kept == copied.size(),
        "a resumed backup left %d of %d files as they were".formatted(kept, copied.size()));
  }

  private void backUp(Client client, Random random, String... options)
      throws IOException, InterruptedException {
    long start = api.history().now();
    var tries = new AtomicInteger();
    Reply reply =
        client.persist(_ -> {
          tries.incrementAndGet();
          return run(random, () -> false, options);
        });
    if (!expect(reply.succeeded(), "a backup: " + reply)) {
      return;
    }
    String id = reply.body().path("backup").asText();
    Path copy = dir.resolve("backup-" + id);
    Shell.run("cp", "-al", target, copy);
    taken.add(new Taken(id, copy, start, reply.end()));
    List<String> left = reply.body().path("backups").valueStream().map(JsonNode::asText).toList();
    int keep = options.length == 0 ? taken.size() : Integer.parseInt(options[1]);
    List<String> all = taken.stream().map(Taken::id).toList();
    // A command that gave up may have made its backup all the same.
    hasRepeated |= tries.get() > 1;
    expect(
        left.contains(id)
            && (hasRepeated || left.equals(all.subList(all.size() - keep, all.size()))),
        "of %s, keeping %d has left %s".formatted(all, keep, left));
    for (String kept : left) {
      Reply verified = client.persist(_ -> run(random, () -> false, "--verify", "--backup", kept));
      expect(verified.succeeded(), "backup " + kept + " is verified: " + verified);
    }
  }

  /** The command begins with its first coordinator, so their order is drawn. */
  private Reply run(Random random, BooleanSupplier kill, String... options)
      throws InterruptedException {
    List<String> urls = new ArrayList<>(api.urls());
    Collections.shuffle(urls, random);
    return Commands.onBackups(
        api.through(urls),
        "backup",
        target.toString(),
        List.of(options),
        new Commands.Stop(kill, true));
  }

  /** The names of the files that are copied whole. A temporary one has a dot. */
  private Set<String> files() {
    return Optional.ofNullable(target.resolve("files").toFile().list()).stream()
        .flatMap(Stream::of)
        .filter(name -> !name.contains("."))
        .collect(Collectors.toSet());
  }

  private FileTime writtenAt(String name) throws IOException {
    return Files.getLastModifiedTime(target.resolve("files").resolve(name));
  }

  private boolean expect(boolean kept, String detail) {
    return api.history().observe(Promise.BACKUPS_HOLD, kept, detail);
  }
}
