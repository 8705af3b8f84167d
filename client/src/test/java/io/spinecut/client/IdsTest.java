package io.spinecut.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class IdsTest {
  @Test
  void onlyAnIdThatARestoredCatalogRefusesIsReplaced() {
    String taken = Ids.underNew(id -> requirePrefix(id, "ID_PREDATES_RESTORE"));
    assertThat(taken).startsWith("r17-").hasSize(40);
    assertThatThrownBy(() -> Ids.underNew(id -> requirePrefix(id, "BAD_NAME")))
        .isInstanceOf(ApiException.class);
  }

  private static String requirePrefix(String id, String code) {
    if (!id.startsWith("r17-")) {
      throw new ApiException(410, code, "Use an ID that starts with 'r17-'.", false, null);
    }
    return id;
  }
}
