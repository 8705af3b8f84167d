package io.spinecut.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a change under a ticket. If another change to the same thing comes between the ticket and
 * the request, the catalog refuses every copy of that request, so it is safe to begin anew.
 */
record TicketedCall(Transport transport, Request request, Duration patience) {
  private static final Duration PAUSE = Duration.ofMillis(20);

  JsonObject run() {
    long start = System.nanoTime();
    Optional<String> ticket = takeTicket();
    while (ticket.isPresent()) {
      try {
        return transport.call(request.copy().parameter("ticket", ticket.get()));
      } catch (ApiException e) {
        boolean overtaken = e.code().equals("REQUEST_OVERTAKEN");
        if (!overtaken && !isFromOlderCoordinator(e)) {
          throw e;
        }
        if (System.nanoTime() - start >= patience.toNanos()) {
          throw new ApiException(e.status(), e.code(), String.valueOf(e.getMessage()), true, e);
        }
        if (overtaken) {
          ticket = takeTicket();
        } else {
          // Another copy may have been carried out, so the next coordinator gets the same ticket.
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
    }
    return transport.call(request.once());
  }

  private static boolean isFromOlderCoordinator(ApiException refusal) {
    return refusal.code().equals("BAD_REQUEST")
        && String.valueOf(refusal.getMessage()).startsWith("unknown parameter 'ticket'");
  }

  /** Empty if the coordinator is of a release without tickets, as during an upgrade. */
  private Optional<String> takeTicket() {
    try {
      return Optional.of(transport.call(new Request("GET", "ticket")).text("ticket"));
    } catch (ApiException e) {
      if (!e.code().equals("NO_SUCH_ROUTE")) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
