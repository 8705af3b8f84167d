package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives every failure the API's one form of error, and an HTTP status. */
final class ErrorReplies {
  private static final Logger LOG = LoggerFactory.getLogger(ErrorReplies.class);

  /** About as long as the line of queries is under overload. */
  private static final String RETRY_AFTER_SECONDS = "1";

  private ErrorReplies() {}

  /** Returns the error as the client is told it. */
  static SpinecutException send(Throwable failure, Context context) {
    SpinecutException error = errorOf(failure);
    if (error.kind() == Kind.INTERNAL) {
      LOG.error("a request failed", error);
    }
    if (context.res().isCommitted()) {
      // Part of a streamed reply has gone. Ending it in order would pass that part off as whole.
      ServletContextRequest.getServletContextRequest(context.req())
          .getServletChannel()
          .abort(error);
      return error;
    }
    context.res().resetBuffer();
    int status =
        switch (error.kind()) {
          case INVALID -> error.code().equals(Refusals.PRECONDITION_REQUIRED) ? 428 : 400;
          case UNAUTHENTICATED -> 401;
          case FORBIDDEN -> 403;
          case NOT_FOUND -> 404;
          case CONFLICT, CANCELLED -> 409;
          case EXPIRED -> 410;
          case OVERLOADED -> 429;
          case INTERNAL -> 500;
          case UNAVAILABLE, CORRUPT -> 503;
        };
    if (status == 401) {
      context.header("WWW-Authenticate", "Bearer");
    }
    if (status == 429) {
      context.header("Retry-After", RETRY_AFTER_SECONDS);
    }
    Json.reply(context, status, errorBody(error));
    return error;
  }

  /** For a request that Jetty refuses before it reaches a route, such as one with a bad path. */
  static boolean sendMalformed(Request request, Response response, Callback callback) {
    String reason = String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    SpinecutException error =
        response.getStatus() < 500
            ? SpinecutException.invalid("BAD_REQUEST", reason)
            : SpinecutException.unavailable("CONNECTION_BROKEN", "the request broke off");
    write(error, error.retryable() ? 503 : response.getStatus(), response, callback);
    return true;
  }

  /** For a request that the {@link Intake} refuses. It never waits. */
  static void sendOverloaded(SpinecutException error, Response response, Callback callback) {
    response.getHeaders().put(HttpHeader.RETRY_AFTER, RETRY_AFTER_SECONDS);
    write(error, 429, response, callback);
  }

  private static void write(
      SpinecutException error, int status, Response response, Callback callback) {
    response.setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    response.write(true, ByteBuffer.wrap(Json.bytes(errorBody(error))), callback);
  }

  private static SpinecutException errorOf(Throwable failure) {
    return switch (failure) {
      case HttpResponseException e when e.getStatus() == 404 ->
          new SpinecutException(Kind.NOT_FOUND, "NO_SUCH_ROUTE", "there is no such request");
      case HttpResponseException e ->
          SpinecutException.invalid("BAD_REQUEST", String.valueOf(e.getMessage()));
      case IOException e ->
          SpinecutException.unavailable("CONNECTION_BROKEN", "the request broke off: " + e);
      default -> RpcErrors.fromStatus(failure);
    };
  }

  private static ObjectNode errorBody(SpinecutException error) {
    ObjectNode body = Json.object();
    body.putObject("error")
        .put("code", error.code())
        .put("message", error.getMessage())
        .put("retryable", error.retryable());
    return body;
  }
}
