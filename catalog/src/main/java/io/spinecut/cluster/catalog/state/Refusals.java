package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;

/** The catalog's refusals, and how they cross the wire. */
public final class Refusals {
  /** The code for a change whose subject has changed since its precondition's revision. */
  public static final String OVERTAKEN = "REQUEST_OVERTAKEN";

  /** The code of the refusals that have the status 428. */
  public static final String PRECONDITION_REQUIRED = "PRECONDITION_REQUIRED";

  private Refusals() {}

  public static SpinecutException tokenInvalid() {
    return new SpinecutException(
        Kind.UNAUTHENTICATED, "TOKEN_INVALID", "the token is unknown or revoked");
  }

  public static SpinecutException olderVoters() {
    return SpinecutException.unavailable("OLDER_VOTERS", "Not every voter is upgraded.");
  }

  public static SpinecutException noSuchMember(String id) {
    return notFound("NO_SUCH_MEMBER", "There is no node named '" + id + "'.");
  }

  public static SpinecutException noSuchVoter(String name) {
    return notFound("NO_SUCH_VOTER", "There is no voter named '" + name + "'.");
  }

  public static SpinecutException notFound(String code, String message) {
    return new SpinecutException(Kind.NOT_FOUND, code, message);
  }

  public static SpinecutException versionMismatch(String document, long latest, long expected) {
    return conflict(
        "VERSION_MISMATCH",
        "The latest version of '%s' is %s, not %s.".formatted(document, latest, expected));
  }

  public static SpinecutException conflict(String code, String message) {
    return new SpinecutException(Kind.CONFLICT, code, message);
  }

  static SpinecutException ticketRequired(String document, int keepVersions) {
    return SpinecutException.invalid(
        PRECONDITION_REQUIRED,
        "A retention that keeps more was set on this same version, and this request could be older, so nothing was changed. Send it with the parameter 'ticket' from GET /v1/ticket. Or run: spinecut keep %s %d"
            .formatted(document, keepVersions));
  }

  public static SpinecutException noSuchDocument(String document) {
    return notFound("NO_SUCH_DOCUMENT", "There is no document named '" + document + "'.");
  }

  public static SpinecutException noSuchVersion(String document, long number) {
    return notFound("NO_SUCH_VERSION", "'" + document + "' has no version " + number + ".");
  }

  public static Result toResult(SpinecutException refusal) {
    return Result.newBuilder()
        .setRefusal(
            Result.Refusal.newBuilder()
                .setKind(refusal.kind().name())
                .setCode(refusal.code())
                .setMessage(String.valueOf(refusal.getMessage())))
        .build();
  }

  public static Result orThrow(Result result) {
    if (result.hasRefusal()) {
      Result.Refusal refusal = result.getRefusal();
      throw new SpinecutException(
          Kind.valueOf(refusal.getKind()), refusal.getCode(), refusal.getMessage());
    }
    return result;
  }
}
