package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Upload;
import org.junit.jupiter.api.Test;

class ErasedRepeatTest {
  @Test
  void aRepeatThatMeetsABlankedRecordIsNotToldThatItsSourceDiffers() {
    Upload.Builder erased = Upload.newBuilder().setSource(Blanks.ALL.getSource());
    erased.getVersionBuilder().setNumber(7).setInfo(Blanks.ALL.getInfo());

    var refusal = Uploads.usedOtherwise(erased.build(), "from other bytes");

    assertThat(refusal.code()).isEqualTo("UPLOAD_CLOSED");
    assertThat(refusal.getMessage()).contains("version 7", "erased").doesNotContain("other bytes");
  }
}
