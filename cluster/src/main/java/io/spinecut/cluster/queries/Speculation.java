package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.CallerDeadline;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.results.WaitingLine;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a query run before it is pinned, on the version that its request last resolved to. If it
 * ends soon, its answer goes with its pin, and it costs one catalog write instead of two.
 *
 * <p>Nothing rests on the guess. The catalog takes the answer only if it resolves the request to
 * the same version, and work on any other is thrown away. Until the pin nothing holds the files,
 * but they can vanish only with the version, and then the pin doesn't name it.
 */
final class Speculation {
  /** How long the pin waits for an answer to take along. It is what a wrong guess can cost. */
  static final Duration LONGEST = Duration.ofMillis(50);

  private record Name(
      String document, long version, long asOf, List<QueryEntry.Name> others, String visible) {
    Name(String document, long version) {
      this(document, version, Long.MAX_VALUE, List.of(), "");
    }
  }

  /** What a query gave on the version that was guessed. */
  record Early(QueryVersions versions, QueryOutcome outcome) {}

  /** An entry as the pin left it, and whether it holds the outcome that the pin offered. */
  record Pinned(QueryEntry entry, boolean recorded) {}

  private static final int SMALL_PIN_BYTES = 64 << 10;

  /** Every other query's entry waits behind these in the log. */
  private final WaitingLine largePins =
      new WaitingLine(Room.apart(1 << 20), () -> Admission.full("large queries"));

  private final Catalog catalog;
  private final Cache<Name, QueryVersions> resolved =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(10_000)
          .weigher((Name _, QueryVersions it) -> it.all().size())
          .build();

  Speculation(Catalog catalog) {
    this.catalog = catalog;
  }

  Optional<QueryVersions> guess(QueryEntry asked) {
    return Optional.ofNullable(resolved.getIfPresent(nameIn(asked)));
  }

  /**
   * Moves each guess of a latest version to the one that is now, and returns those that are new.
   */
  List<Version> catchUp() {
    if (resolved.estimatedSize() == 0) {
      return List.of();
    }
    List<Version> moved = new ArrayList<>();
    for (Document document : catalog.documents()) {
      Name name = new Name(document.getName(), Conventions.LATEST);
      Version latest = document.getLatest();
      QueryVersions guess = resolved.policy().getIfPresentQuietly(name);
      if (guess != null && !guess.own().getUploadId().equals(latest.getUploadId())) {
        resolved.put(name, QueryVersions.of(latest));
        moved.add(latest);
      }
    }
    return List.copyOf(moved);
  }

  /** Pins the query, and offers the outcome that it already has, if any. */
  Pinned pin(QueryEntry asked, @Nullable Early early) {
    return pin(asked, early, Duration.ZERO);
  }

  /** The same, and has a later answer hold its versions for that long. */
  Pinned pin(QueryEntry asked, @Nullable Early early, Duration forRows) {
    ByteString answer = early == null ? ByteString.EMPTY : Outcomes.encode(early.outcome);
    Proposal.Builder proposal = Proposal.newBuilder().setRowsMillis(forRows.toMillis());
    if (early != null && answer.size() <= Conventions.MAX_ANSWER_BYTES) {
      proposal
          .setUploadId(early.versions.own().getUploadId())
          .addAllNamedUploadIds(early.versions.namedUploadIds())
          .setAnswer(answer)
          .setKeepMillis(Leases.KEEP_ANSWER.toMillis());
    }
    QueryEntry entry;
    int bytes = asked.getSerializedSize();
    boolean large = bytes > SMALL_PIN_BYTES;
    try (Room.Place _ = large ? largePins.enter(bytes) : () -> {}) {
      Supplier<QueryEntry> pin = () -> catalog.pin(asked, Leases.PIN_LEASE, proposal.build());
      entry = large ? CallerDeadline.without(pin) : pin.get();
    } catch (SpinecutException e) {
      if (e.kind() == SpinecutException.Kind.NOT_FOUND) {
        resolved.invalidate(nameIn(asked));
      }
      throw e;
    }
    boolean recorded = !answer.isEmpty() && answer.equals(entry.getAnswer());
    // An ID that was pinned before says nothing about the latest version, and a right guess is
    // kept.
    if (entry.getPins() == 1 && entry.getState() == QueryEntry.State.RUNNING) {
      resolved.put(nameIn(asked), QueryVersions.of(entry));
      resolved.put(
          new Name(entry.getDocument(), entry.getVersion().getNumber()),
          QueryVersions.of(entry.getVersion()));
    }
    return new Pinned(entry, recorded);
  }

  private static Name nameIn(QueryEntry asked) {
    return new Name(
        asked.getDocument(),
        asked.getRequestedVersion(),
        asked.hasAsOf() ? asked.getAsOf() : Long.MAX_VALUE,
        asked.getNamesList(),
        asked.getNamesCount() == 0 ? "" : asked.getVisible());
  }
}
