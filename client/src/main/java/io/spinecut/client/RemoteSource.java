package io.spinecut.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;

/** URLs that the workers fetch. Its size is known once they have listed the files. */
final class RemoteSource implements Source {
  private final List<String> urls;
  private volatile long bytes;

  RemoteSource(List<String> urls) {
    this.urls = List.copyOf(urls);
  }

  List<String> urls() {
    return urls;
  }

  void learnSize(long total) {
    bytes = total;
  }

  @Override
  public OptionalLong size() {
    return bytes > 0 ? OptionalLong.of(bytes) : OptionalLong.empty();
  }

  @Override
  public InputStream open(long offset) throws IOException {
    throw new IOException("only workers read these sources");
  }
}
