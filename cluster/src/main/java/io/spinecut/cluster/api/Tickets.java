package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.CatalogView.Position;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a change that arrives late, or twice, from undoing what came after it.
 *
 * <p>A ticket names a request and a position in the catalog's history. A client takes one, and may
 * then send its request to any number of coordinators. The catalog carries it out once, and not at
 * all if its subject has changed since that position. For a request without a ticket, {@link
 * Arrivals} supplies the position, and its client must still be connected.
 */
public final class Tickets {
  static final String PARAMETER = "ticket";

  /** The header in which a write names the upload that was begun for it. */
  private static final String UPLOAD = "Spinecut-Upload";

  private static final Pattern BEGINNING =
      Pattern.compile("/v1/(uploads(/append)?|documents/[^/]+/[^/]+/begin)");
  private static final Pattern TICKET = Pattern.compile("(\\d{1,18})-(\\d{1,18})-[0-9a-f-]{36}");

  private final Catalog catalog;
  private final CatalogView view;
  private final Arrivals arrivals;

  public Tickets(Catalog catalog, CatalogView view, Arrivals arrivals) {
    this.catalog = catalog;
    this.view = view;
    this.arrivals = arrivals;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.GET, "/v1/ticket", Role.READ, (context, _) -> issue(context));
  }

  private void issue(Context context) {
    view.refresh();
    Position now = view.position();
    String ticket = now.epoch() + "-" + now.revision() + "-" + UUID.randomUUID();
    Json.reply(context, 200, Json.object().put(PARAMETER, ticket));
  }

  /** Makes the one change that a request asks for, in the catalog that {@code change} is given. */
  <T> T carryOut(Context context, Function<Catalog, T> change) {
    Precondition.Builder precondition =
        Precondition.newBuilder().setTokenId(Guard.tokenId(context));
    Optional<String> ticket = Requests.parameter(context, PARAMETER);
    if (ticket.isPresent()) {
      return change.apply(under(precondition.setTicket(ticket.get()), positionIn(ticket.get())));
    }
    Arrivals.Moment before = arrivals.before(Guard.arrivedNanos(context));
    // While its client is surely still waiting, the request may just as well have been made now.
    Position position = before.position();
    while (true) {
      view.refresh();
      Position now = view.position();
      // Only after that position, so that whatever the client does once it has left overtakes it.
      if (Requests.hasHungUp(context)) {
        throw clientGone();
      }
      position = arrivals.isRecent(before) ? now : position;
      try {
        return change.apply(under(precondition, position));
      } catch (SpinecutException e) {
        if (!e.code().equals(Refusals.OVERTAKEN)) {
          throw e;
        }
        if (!arrivals.isRecent(before)) {
          throw SpinecutException.unavailable(e.code(), String.valueOf(e.getMessage()));
        }
      }
    }
  }

  /**
   * The same for a change that may delete versions. Nothing tells a bare request from one that a
   * proxy has held back, so it needs a ticket or {@code If-Match}.
   *
   * @param command the command line that does the same
   */
  <T> T carryOutOn(Context context, String document, String command, Function<Catalog, T> change) {
    OptionalLong expected = Conditions.latestVersion(context);
    if (expected.isEmpty() && Requests.parameter(context, PARAMETER).isEmpty()) {
      throw SpinecutException.invalid(
          Refusals.PRECONDITION_REQUIRED,
          "This request could arrive late and delete newer versions, so nothing was changed. Send it with the parameter 'ticket' from GET /v1/ticket, or with the header 'If-Match: LATEST_VERSION'. Or run: "
              + command);
    }
    return carryOut(
        context,
        conditional -> {
          // After the precondition's position, so the catalog refuses it if a version comes
          // between.
          expected.ifPresent(number -> requireLatest(document, number));
          return change.apply(conditional);
        });
  }

  private void requireLatest(String document, long expected) {
    long latest = catalog.resolve(document, Conventions.LATEST, Duration.ZERO).getNumber();
    if (latest != expected) {
      throw Refusals.versionMismatch(document, latest, expected);
    }
  }

  void run(Context context, Consumer<Catalog> change) {
    carryOut(
        context,
        conditional -> {
          change.accept(conditional);
          return true;
        });
  }

  /** For a write, the upload that it names is its ticket. */
  Delivery delivery(Context context) {
    long readNanos = Guard.arrivedNanos(context);
    return new Delivery(
            Optional.ofNullable(context.header(UPLOAD)).map(id -> Requests.name(UPLOAD, id)),
            () -> arrivals.mayBeLate(readNanos),
            () -> hasLeft(context),
            !BEGINNING.matcher(context.path()).matches())
        .sentWith(Guard.tokenId(context));
  }

  /** Refuses a request that has been held up for so long that its client has left. */
  void requireAwaited(Context context) {
    if (arrivals.mayBeLate(Guard.arrivedNanos(context)) && hasLeft(context)) {
      throw clientGone();
    }
  }

  private static SpinecutException clientGone() {
    return SpinecutException.unavailable(
        Refusals.OVERTAKEN, "The client has closed its connection, so nothing was changed.");
  }

  /** A body may go on a little after its source, and only Jetty may read that. */
  private static boolean hasLeft(Context context) {
    try {
      var _ = context.req().getInputStream().skip(Requests.MAX_BODY_BYTES);
    } catch (IOException broken) {
      return true;
    }
    return Requests.hasHungUp(context);
  }

  private Catalog under(Precondition.Builder precondition, Position position) {
    return catalog.under(
        precondition.setEpoch(position.epoch()).setRevision(position.revision()).build());
  }

  private static Position positionIn(String ticket) {
    Matcher parts = TICKET.matcher(ticket);
    if (!parts.matches()) {
      throw SpinecutException.invalid("BAD_REQUEST", "'ticket' must come from GET /v1/ticket");
    }
    return new Position(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
  }
}
