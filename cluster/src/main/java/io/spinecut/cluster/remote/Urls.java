package io.spinecut.cluster.remote;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.HexFormat;
import org.eclipse.jetty.util.URIUtil;

/**
 * URLs as RFC 3986 has them. {@link URI} would name other files: it composes accents, merges
 * slashes, and drops the last name before a bare query.
 */
final class Urls {
  private Urls() {}

  /** Escapes each byte that isn't ASCII, as it is. */
  static URI parse(byte[] url) throws URISyntaxException {
    var ascii = new StringBuilder();
    for (byte next : url) {
      if (next < 0) {
        ascii.append('%').append(HexFormat.of().withUpperCase().toHexDigits(next));
      } else {
        ascii.append((char) next);
      }
    }
    return new URI(ascii.toString());
  }

  /** A path that climbs above the root keeps its dots, which no prefix allows. */
  static URI resolve(URI base, URI reference) throws URISyntaxException {
    if (reference.isAbsolute() || reference.getRawAuthority() != null) {
      return base.resolve(reference);
    }
    String path = reference.getRawPath();
    String query = reference.getRawQuery();
    if (path.isEmpty()) {
      path = base.getRawPath();
      query = query == null ? base.getRawQuery() : query;
    } else if (!path.startsWith("/")) {
      path = base.getRawPath().substring(0, base.getRawPath().lastIndexOf('/') + 1) + path;
    }
    String plain = URIUtil.normalizePath(path);
    String server = base.getScheme() + "://" + base.getRawAuthority();
    return new URI(server + (plain == null ? path : plain) + (query == null ? "" : "?" + query));
  }
}
