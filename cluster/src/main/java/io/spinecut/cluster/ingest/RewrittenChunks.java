package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Spill;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.UpdateTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What one purge's rounds have read and written. A task without edits is a function of its chunks,
 * and versions that follow each other have most of those in common. So a later round runs only the
 * tasks that are new, and its manifest names the chunks that the others have made.
 */
public final class RewrittenChunks {
  private static final Duration HOLD = Duration.ofMinutes(2);
  private static final Duration RENEWAL = HOLD.dividedBy(3);

  /** A new chunk, and the report of the task that made it. */
  record Written(String segment, int number, Supplier<byte[]> report) {}

  private record Owner(Version version, long heldNanos) {}

  private final Map<String, Supplier<byte[]>> inspected = new ConcurrentHashMap<>();
  private final Map<String, Written> written = new ConcurrentHashMap<>();

  /** The versions whose segments have those chunks, by upload. */
  private final Map<String, Owner> owners = new ConcurrentHashMap<>();

  private volatile Spill spill = new Spill();

  /** The same for any task that does the same work, on whichever version. */
  static String keyOf(UpdateTask task, StoredChunks base) {
    return Tokens.hash(
        task.identity(chunk -> {
          Manifest.StoredChunk file =
              base.manifest().chunk(chunk).seenFromOutside(base.version().getUploadId());
          return file.segment() + "/" + file.number();
        }));
  }

  /** Gives the reports of tasks that make no chunk. Only those that are new to it are run. */
  List<byte[]> inspect(
      List<UpdateTask> tasks,
      StoredChunks base,
      Function<List<UpdateTask>, List<byte[]>> inspector) {
    List<String> keys = tasks.stream().map(it -> keyOf(it, base)).toList();
    Map<String, Supplier<byte[]>> reports = new HashMap<>(inspected);
    List<Integer> unknown = new ArrayList<>();
    for (int at = 0; at < tasks.size(); at++) {
      if (!reports.containsKey(keys.get(at))) {
        unknown.add(at);
      }
    }
    List<byte[]> found = inspector.apply(unknown.stream().map(tasks::get).toList());
    for (int place = 0; place < unknown.size(); place++) {
      int at = place;
      String key = keys.get(unknown.get(at));
      reports.put(key, () -> found.get(at));
      inspected.put(key, spill.keep(found.get(at)));
    }
    return Views.map(keys.stream().map(reports::get).toList(), Supplier::get);
  }

  /** A version may name the chunks of older ones only. */
  Optional<Written> find(String key, Version sharer) {
    return Optional.ofNullable(written.get(key))
        .filter(it ->
            owners.get(it.segment) instanceof Owner owner
                && owner.version.getNumber() < sharer.getNumber());
  }

  public boolean isEmpty() {
    return written.isEmpty();
  }

  /** Keeps a report for {@link #add}. */
  Supplier<byte[]> keep(byte[] report) {
    return spill.keep(report);
  }

  /** Takes the chunks that a version has just switched to, by the keys of their tasks. */
  void add(Version owner, Map<String, Written> chunks, Catalog catalog) {
    written.putAll(chunks);
    owners.put(owner.getUploadId(), new Owner(owner, System.nanoTime() - HOLD.toNanos()));
    hold(owner, catalog);
  }

  /** Keeps the chunks from retention, and forgets those that are gone. Call it often. */
  public void hold(Catalog catalog) {
    for (Owner owner : List.copyOf(owners.values())) {
      if (System.nanoTime() - owner.heldNanos > RENEWAL.toNanos()) {
        hold(owner.version, catalog);
      }
    }
  }

  private void hold(Version owner, Catalog catalog) {
    try {
      catalog.hold(owner, HOLD);
      owners.replace(owner.getUploadId(), new Owner(owner, System.nanoTime()));
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      written.values().removeIf(it -> it.segment.equals(owner.getUploadId()));
      owners.remove(owner.getUploadId());
    }
  }

  public void clear() {
    inspected.clear();
    written.clear();
    owners.clear();
    spill.close();
    spill = new Spill();
  }
}
