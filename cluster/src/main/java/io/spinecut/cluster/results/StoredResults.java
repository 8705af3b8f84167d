package io.spinecut.cluster.results;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.results.proto.ShelfAddress;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.query.Query;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A coordinator's way to the results that are stored. In the catalog a result is an upload that
 * never commits: its one part is the table's index, use renews its lease, and the lease's end is
 * the terminal state on which its files are deleted.
 */
public final class StoredResults {
  /** How long a result is kept after its last use. */
  private static final Duration KEPT = Duration.ofHours(1);

  private static final Duration SCRATCH_KEPT = Duration.ofMinutes(5);
  private static final String PART = "table";
  private static final int GENERATIONS_AT_ONCE = 8;

  private final Catalog catalog;
  private final CatalogView view;
  private final Shelves shelves;

  /** Loading a result renews its lease, so this is also how often that happens. */
  private final Cache<ResultName, StoredResult> known =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .softValues()
          .maximumSize(64)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  /** The channels should carry no queries. */
  public StoredResults(Catalog catalog, CatalogView view, Function<String, Channel> channels) {
    this.catalog = catalog;
    this.view = view;
    this.shelves = new Shelves(channels);
  }

  /** The result, if it is complete and recorded. */
  public Optional<StoredResult> find(ResultName name) {
    return Optional.ofNullable(known.getIfPresent(name)).or(() -> load(name));
  }

  private Optional<StoredResult> load(ResultName name) {
    String upload = present(name);
    ByteString record = catalog.progress(upload).get(PART);
    if (record == null || !renew(upload)) {
      return Optional.empty();
    }
    Optional<StoredTable> table = guard(name, upload, () -> Records.read(record, shelfOf(upload)));
    return table.map(found -> remember(name, upload, found));
  }

  private StoredResult remember(ResultName name, String upload, StoredTable table) {
    StoredResult result = new StoredResult(this, name, upload, table);
    known.put(name, result);
    return result;
  }

  /** The first generation that isn't known to have ended. */
  private String present(ResultName name) {
    for (int first = 0; ; first += GENERATIONS_AT_ONCE) {
      List<String> uploads =
          IntStream.range(first, first + GENERATIONS_AT_ONCE).mapToObj(name::upload).toList();
      List<Upload.State> states = catalog.uploadStates(uploads);
      for (int at = 0; at < uploads.size(); at++) {
        if (states.get(at) == Upload.State.OPEN || states.get(at) == Upload.State.UNKNOWN) {
          return uploads.get(at);
        }
      }
    }
  }

  /** Returns false if the upload has ended. */
  boolean renew(String upload) {
    try {
      catalog.renewUpload(upload, 1);
      return true;
    } catch (SpinecutException e) {
      if (e.retryable()) {
        throw e;
      }
      return false;
    }
  }

  /** Runs a query for a table on a shelf, and records the table. Only then may rows be shown. */
  public Query.Result store(
      ResultName name, BooleanSupplier stopped, Function<Shelf, Query.Result> query) {
    try (var lasting = new Lease(catalog, present(name), name.user(), KEPT);
        var scratch = scratch(name.user())) {
      Shelf shelf = shelf(lasting.upload(), scratch.upload(), stopped);
      try {
        Query.Result result = query.apply(shelf);
        StoredTable table = Objects.requireNonNull(result.table());
        lasting.save(PART, Records.write(table, shelf));
        var _ = remember(name, lasting.upload(), table);
        return result;
      } catch (RuntimeException e) {
        // Failed attempts must not fill the disks.
        lasting.endUnlessSaved();
        throw e instanceof SpinecutException cause && cause.retryable() ? explained(cause) : e;
      } finally {
        scratch.end();
      }
    }
  }

  /** A task that finds no room fails like any other, so the want of machines is named here. */
  private SpinecutException explained(SpinecutException failure) {
    long machines = Spread.machines(view.members().stream().filter(Spread::takesCopies).toList());
    return machines < Conventions.COPIES ? WorkerShelf.noRoom(machines, "") : failure;
  }

  public static SpinecutException deletedMeanwhile() {
    return SpinecutException.unavailable(
        WorkerShelf.LOST, "the result was deleted while it was being stored");
  }

  private Lease scratch(String user) {
    return new Lease(catalog, UUID.randomUUID().toString().replace("-", ""), user, SCRATCH_KEPT);
  }

  /** A shelf whose files are deleted once it is closed. */
  public record Temporary(Shelf shelf, Runnable ending) implements AutoCloseable {
    @Override
    public void close() {
      ending.run();
    }
  }

  /** For rows that only this coordinator reads. */
  public Temporary temporary(String user) {
    Lease lease = scratch(user);
    return new Temporary(shelf(lease.upload(), lease.upload(), () -> false), lease::end);
  }

  /** Has a result's files deleted now. Whoever asks for it later has it computed again. */
  public void release(ResultName name) {
    end(name, present(name));
  }

  private void end(ResultName name, String upload) {
    known.invalidate(name);
    if (catalog.upload(upload).isPresent()) {
      catalog.abortUpload(upload, 1, ByteString.EMPTY);
    }
  }

  /** Does some reading. If that finds rows lost, the next request computes the result again. */
  <T> T guard(ResultName name, String upload, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (SpinecutException e) {
      if (e.code().equals(WorkerShelf.LOST)) {
        end(name, upload);
      }
      throw e;
    }
  }

  /** For reading. */
  Shelf shelfOf(String upload) {
    return shelf(upload, "", () -> false);
  }

  private Shelf shelf(String lasting, String scratch, BooleanSupplier stopped) {
    var address = ShelfAddress.newBuilder().setLastingUpload(lasting).setScratchUpload(scratch);
    for (Member member : view.members()) {
      if (member.getRole() == Member.Role.WORKER && member.getState() != Member.State.DEAD) {
        address
            .addKeepersBuilder()
            .setDisk(member.getDiskId())
            .setAddress(member.getAddress())
            .setMachine(member.getMachine())
            .setCores(member.getCores())
            .setTakesFiles(Spread.takesCopies(member));
      }
    }
    return new WorkerShelf(shelves, address.build(), stopped);
  }
}
