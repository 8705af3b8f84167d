package io.spinecut.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.security.Tokens;
import java.time.Instant;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class TokenExpiryTest {
  private long millis;

  @Test
  void aClockThatIsSetBackDoesNotProlongAToken() {
    Catalog catalog = InProcessCatalog.create(() -> millis);
    var view = new CatalogView(catalog);
    catalog.addToken(
        Token.newBuilder().setUser("ada").setExpiresAt(60_000).setLifetimeMillis(60_000).build(),
        Tokens.hash("secret"));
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
