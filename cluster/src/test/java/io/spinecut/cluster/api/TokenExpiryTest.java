package io.spinecut.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.security.Tokens;
import java.time.Instant;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenExpiryTest {
  private long millis;

  @ParameterizedTest
  @ValueSource(ints = {5, CatalogState.FORMAT})
  void aClockThatIsSetBackDoesNotProlongAToken(int formatAtItsMaking) {
    var state = new CatalogState(new MemoryStore());
    Catalog catalog =
        InProcessCatalog.create(
            () -> millis,
            1,
            it -> state.apply(it.hasRaiseFormat() ? state.raiseTo(formatAtItsMaking) : it));
    var view = new CatalogView(catalog);
    catalog.addToken(
        Token.newBuilder().setUser("ada").setExpiresAt(60_000).setLifetimeMillis(60_000).build(),
        Tokens.hash("secret"));
    var stamp = Command.Stamp.newBuilder().setClockId(1);
    state.apply(state.raiseTo(CatalogState.FORMAT).toBuilder().setStamp(stamp).build());
    LongFunction<String> userAfter =
        time -> {
          millis = time;

          catalog.members();
          view.refresh();
          return TokenRoutes.holderOf(view.authenticate("secret").orElseThrow(), Instant.EPOCH)
              .user();
        };
    assertThat(userAfter.apply(59_999)).isEqualTo("ada");
    assertThatThrownBy(() -> userAfter.apply(60_000)).hasMessageContaining("expired");
  }
}
