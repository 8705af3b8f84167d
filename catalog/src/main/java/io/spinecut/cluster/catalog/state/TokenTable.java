package io.spinecut.cluster.catalog.state;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** Users' tokens. Secrets are long and random, so a plain hash is enough to protect them. */
public final class TokenTable {
  private static final int ID_BYTES = 8;

  private final Timeline timeline;
  private final Tallies tallies;
  private final ChangeFeed feed;
  private final Table<Token> tokens;

  TokenTable(Store store, Timeline timeline, Tallies tallies, ChangeFeed feed) {
    this.timeline = timeline;
    this.tallies = tallies;
    this.feed = feed;
    tokens = new Table<>(store, "token", Token.parser());
  }

  public static ByteString hash(String secret) {
    return ByteString.fromHex(Tokens.hash(secret));
  }

  public static String id(ByteString hash) {
    return HexFormat.of().formatHex(hash.toByteArray(), 0, Math.min(ID_BYTES, hash.size()));
  }

  public static boolean admits(Token token, String secret) {
    return !token.getRevoked()
        && MessageDigest.isEqual(token.getHash().toByteArray(), hash(secret).toByteArray());
  }

  public static Caller holder(Token token) {
    return new Caller(
        token.getUser(),
        Role.valueOf(token.getRole().name()),
        token.getDocuments(),
        token.getWrites(),
        token.getExpiresAt());
  }

  /** Refuses with {@code LAST_ADMIN_TOKEN} if no other of these tokens is a live admin's. */
  public static void checkNotLastAdmin(List<Token> tokens, String id) {
    if (tokens.stream()
        .filter(TokenTable::isLiveAdmin)
        .map(Token::getId)
        .toList()
        .equals(List.of(id))) {
      throw lastAdmin();
    }
  }

  void checkNotLastAdmin(String id) {
    if (get(id).filter(TokenTable::isLiveAdmin).isPresent()
        && tallies.get(Tallies.Of.LIVE_ADMIN_TOKENS, Tallies.ALL, this::countAdmins) == 1) {
      throw lastAdmin();
    }
  }

  void beginTallies() {
    tallies.add(Tallies.Of.LIVE_ADMIN_TOKENS, Tallies.ALL, countAdmins());
  }

  private long countAdmins() {
    return tokens.values().stream().filter(TokenTable::isLiveAdmin).count();
  }

  /** One that expires can't be the one that remains. */
  private static boolean isLiveAdmin(Token token) {
    return !token.getRevoked() && token.getExpiresAt() == 0 && token.getRole() == Token.Role.ADMIN;
  }

  private static SpinecutException lastAdmin() {
    return Refusals.conflict(
        "LAST_ADMIN_TOKEN",
        "this is the last admin token that never expires; create another first");
  }

  Optional<Token> get(String id) {
    return tokens.get(id);
  }

  List<Token> list(Command list, Result.Builder result) {
    return tokens.page(list, result);
  }

  Token add(Token token) {
    Limits.checkPresent("user's name", token.getUser());
    String id = id(token.getHash());
    if (timeline.isFormat6() && token.getLifetimeMillis() > 0 && get(id).isEmpty()) {
      timeline.schedule(timeline.now() + token.getLifetimeMillis(), Timeline.Purpose.TOKEN, id);
    }
    return get(id)
        .orElseGet(() -> save(token.toBuilder().setId(id).setCreatedAt(timeline.wallMillis())));
  }

  /** Earlier formats set no timer, so the leader's wall clock says once how long each has left. */
  void beginTimers() {
    for (Token token : tokens.values()) {
      if (token.getExpiresAt() != 0 && !token.getRevoked()) {
        long left = Math.max(0, token.getExpiresAt() - timeline.wallMillis());
        timeline.schedule(timeline.now() + left, Timeline.Purpose.TOKEN, token.getId());
      }
    }
  }

  /** From now on, no coordinator's wrong clock can admit it. */
  void expire(String id) {
    get(id).ifPresent(token -> save(token.toBuilder().setExpired(true)));
  }

  Token revoke(String id) {
    Token token =
        get(id)
            .orElseThrow(
                () -> Refusals.notFound("NO_SUCH_TOKEN", "There is no token '" + id + "'."));
    return token.getRevoked() ? token : save(token.toBuilder().setRevoked(true));
  }

  /** After a restore, any token may be one that was revoked since the backup. */
  void revokeAll() {
    tokens.values().forEach(token -> revoke(token.getId()));
  }

  private Token save(Token.Builder token) {
    long had = get(token.getId()).stream().filter(TokenTable::isLiveAdmin).count();
    long has = isLiveAdmin(token.build()) ? 1 : 0;
    tallies.add(Tallies.Of.LIVE_ADMIN_TOKENS, Tallies.ALL, has - had);
    feed.note(ChangeFeed.Subject.TOKEN, token.getId());
    return tokens.put(token.build(), token.getId());
  }
}
