package io.spinecut.client;

import java.time.Duration;
import java.util.Optional;

/**
 * Makes a change under a ticket. If another change to the same thing comes between the ticket and
 * the request, the catalog refuses every copy of that request, so it is safe to begin anew.
 */
record TicketedCall(Transport transport, Request request, Duration patience) {
  JsonObject run() {
    long start = System.nanoTime();
    while (true) {
      Optional<String> ticket = takeTicket();
      if (ticket.isEmpty()) {
        return transport.call(request.once());
      }
      try {
        return transport.call(request.copy().parameter("ticket", ticket.get()));
      } catch (ApiException e) {
        if (!e.code().equals("REQUEST_OVERTAKEN")) {
          throw e;
        }
        if (System.nanoTime() - start >= patience.toNanos()) {
          throw new ApiException(e.status(), e.code(), String.valueOf(e.getMessage()), true, e);
        }
      }
    }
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
