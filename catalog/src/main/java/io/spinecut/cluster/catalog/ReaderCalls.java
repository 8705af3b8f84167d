package io.spinecut.cluster.catalog;

import io.spinecut.cluster.catalog.proto.Changes;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** The part of {@link CatalogClient} that finds and holds the versions of a reader. */
final class ReaderCalls {
  private static final int MOST_BYTES_TO_PIN_AGAIN = 4 << 10;

  /** A command on more versions than this is one of the {@link WideCommands}. */
  private static final int FEW_VERSIONS = 16;

  /** No token can have this name. */
  private static final String NO_USER = "no user";

  private final Function<Command.Builder, Result> send;
  private final Supplier<String> newId;
  private final WideCommands wide = new WideCommands();

  /** The catalog's format when it was last asked. */
  private volatile int format;

  ReaderCalls(Function<Command.Builder, Result> send, Supplier<String> newId) {
    this.send = send;
    this.newId = newId;
  }

  QueryEntry pin(QueryEntry request, Duration lease, Proposal proposal) {
    if (!hasFormat(QueryVersions.formatFor(request))) {
      throw Refusals.olderVoters();
    }
    return pin(request, lease, proposal, isWide(request));
  }

  private QueryEntry pin(QueryEntry request, Duration lease, Proposal proposal, boolean isWide) {
    var pin =
        Command.Pin.newBuilder()
            .setQuery(request)
            .setLeaseMillis(lease.toMillis())
            .setProposal(proposal);
    return send(Command.newBuilder().setPin(pin), isWide, request.getUser()).getQuery();
  }

  QueryEntry renew(QueryEntry pinned, Duration lease) {
    Proposal none = Proposal.getDefaultInstance();
    if (pinned.getSerializedSize() > MOST_BYTES_TO_PIN_AGAIN && !pinned.getNamedBriefly()) {
      var brief =
          QueryEntry.newBuilder()
              .setUser(pinned.getUser())
              .setId(pinned.getId())
              .setFingerprint(pinned.getFingerprint());
      try {
        QueryEntry entry = completed(pin(brief.build(), lease, none, isWide(pinned)), pinned);
        if (!entry.getNamedBriefly() || entry.getState() != QueryEntry.State.RUNNING) {
          return entry;
        }
      } catch (SpinecutException e) {
        // An older format takes it for another query, and an entry may need its text again.
        if (e.retryable()) {
          throw e;
        }
      }
    }
    return pin(pinned.toBuilder().clearNamed().build(), lease, none, isWide(pinned));
  }

  /** Puts back what the reply to a renewal leaves out, as far as it is still true. */
  private static QueryEntry completed(QueryEntry reply, QueryEntry pinned) {
    QueryEntry.Builder entry = reply.toBuilder();
    if (reply.getOptionsApart()) {
      entry.clearOptionsApart().setOptions(pinned.getOptions());
    }
    if (reply.getNamedBriefly() && QueryVersions.of(reply).hasFilesOf(QueryVersions.of(pinned))) {
      QueryVersions.of(pinned).putInto(entry);
    }
    return entry.build();
  }

  QueryVersions resolve(QueryEntry asked, Duration hold) {
    if (asked.getNamesCount() == 0 && !asked.hasAsOf()) {
      QueryVersions.checkVisible(asked, asked.getDocument());
      var only =
          Version.newBuilder()
              .setDocument(asked.getDocument())
              .setNumber(asked.getRequestedVersion());
      return resolveAgain(asked.getUser(), QueryVersions.of(only.build()), hold);
    }
    if (!hasFormat(QueryVersions.HOLDING_FORMAT)) {
      return resolveByPin(asked, hold);
    }
    var request = Command.Pin.newBuilder().setQuery(asked).setLeaseMillis(hold.toMillis());
    return QueryVersions.of(
        send(Command.newBuilder().setHold(request), isWide(asked), asked.getUser()).getQuery());
  }

  /** Before format 6, only a pin finds the versions of one moment. */
  private QueryVersions resolveByPin(QueryEntry asked, Duration hold) {
    String id = "r" + position().getEpoch() + "-" + newId.get();
    QueryEntry request = asked.toBuilder().setUser(NO_USER).setId(id).build();
    QueryEntry pinned = pin(request, hold, Proposal.getDefaultInstance());
    try {
      QueryVersions versions = QueryVersions.of(pinned);
      return versions.with(holdAll(versions.all(), hold));
    } finally {
      var name = Command.QueryName.newBuilder().setUser(NO_USER).setId(id);
      var _ = send.apply(Command.newBuilder().setCancel(name));
    }
  }

  QueryVersions resolveAgain(String user, QueryVersions pinned, Duration hold) {
    return pinned.with(
        resolveAll(pinned.all(), Command.VersionName.Builder::setPinnedUploadId, hold, user));
  }

  List<Version> holdAll(List<Version> versions, Duration hold) {
    return resolveAll(versions, Command.VersionName.Builder::setUploadId, hold, "renewed holds");
  }

  void holdForRows(String user, QueryVersions pinned, Duration hold) {
    var _ =
        resolveAll(
            pinned.all(), (name, files) -> name.setUploadId(files).setForRows(true), hold, user);
  }

  private List<Version> resolveAll(
      List<Version> versions,
      BiFunction<Command.VersionName.Builder, String, Command.VersionName.Builder> withFiles,
      Duration hold,
      String author) {
    List<Command.VersionName> names =
        versions.stream()
            .map(it -> {
              var name =
                  Command.VersionName.newBuilder()
                      .setDocument(it.getDocument())
                      .setNumber(it.getNumber())
                      .setHoldMillis(hold.toMillis());
              return withFiles.apply(name, it.getUploadId()).build();
            })
            .toList();
    var all = names.getFirst().toBuilder().addAllMore(names.subList(1, names.size()));
    List<Version> found =
        send(Command.newBuilder().setResolve(all), names.size() > FEW_VERSIONS, author)
            .getVersionsList();
    if (found.size() != names.size()) {
      throw Refusals.olderVoters();
    }
    return found;
  }

  private static boolean isWide(QueryEntry query) {
    return Math.max(query.getNamesCount(), query.getNamedCount()) > FEW_VERSIONS
        || query.getNamesList().stream().anyMatch(QueryEntry.Name::getCollection);
  }

  private Result send(Command.Builder command, boolean isWide, String author) {
    return isWide ? wide.send(author, () -> send.apply(command)) : send.apply(command);
  }

  /** The leader may be of a release that would pass over the fields that it doesn't know. */
  private boolean hasFormat(int wanted) {
    if (format < wanted) {
      format = position().getFormat();
    }
    return format >= wanted;
  }

  private Changes position() {
    var since = Command.Since.newBuilder().setRevision(Long.MAX_VALUE);
    return send.apply(Command.newBuilder().setGetChanges(since)).getChanges();
  }
}
