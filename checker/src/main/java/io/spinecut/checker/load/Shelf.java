package io.spinecut.checker.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;

/** What the clients share: the versions that should exist, and the queries asked so far. */
public final class Shelf {
  private final List<Saved> versions = new ArrayList<>();
  private final List<Ask> asks = new ArrayList<>();
  private final List<Api.Paging> tables = new ArrayList<>();
  private final Queue<Api.Paging> inheritedTables = new ArrayDeque<>();
  private final Set<Saved> inherited = new HashSet<>();

  /** The acknowledged versions that nobody has begun to remove. */
  public synchronized List<Saved> versions() {
    return List.copyOf(versions);
  }

  synchronized List<Saved> versions(String document) {
    return versions.stream().filter(saved -> saved.document().equals(document)).toList();
  }

  public synchronized void add(Saved saved) {
    versions.add(saved);
  }

  synchronized void inherit(Saved saved) {
    versions.add(saved);
    inherited.add(saved);
  }

  /** Whether an earlier release stored it, so that its files may have been replaced since. */
  public synchronized boolean isInherited(Saved saved) {
    return inherited.contains(saved);
  }

  synchronized void add(Ask ask) {
    asks.add(ask);
  }

  synchronized void add(Api.Paging table) {
    tables.add(table);
  }

  /** The queries whose rows may have been stored. */
  synchronized List<Api.Paging> tables() {
    return List.copyOf(tables);
  }

  synchronized void inherit(Api.Paging table) {
    tables.add(table);
    inheritedTables.add(table);
  }

  /** Each is given out once. */
  synchronized Optional<Api.Paging> takeInheritedTable() {
    return Optional.ofNullable(inheritedTables.poll());
  }

  /** Returns whether it was there. */
  synchronized boolean withdraw(Saved saved) {
    return versions.remove(saved);
  }

  /** Most often one of the last few, which may still be running. */
  synchronized Optional<Ask> earlierAsk(Random random) {
    int reach =
        Math.min(asks.size(), random.nextBoolean() ? 4 : random.nextBoolean() ? 100 : 5_000);
    return reach == 0
        ? Optional.empty()
        : Optional.of(asks.get(asks.size() - 1 - random.nextInt(reach)));
  }
}
