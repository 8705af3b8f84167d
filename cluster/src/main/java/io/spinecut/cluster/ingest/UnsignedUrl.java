package io.spinecut.cluster.ingest;

import io.spinecut.cluster.remote.RemoteFiles;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** What a URL stands for, however often it is signed anew. It may hold secrets, so only hash it. */
final class UnsignedUrl {
  /** By the parameter that holds a signature, a pattern of those that change with it. */
  private static final Map<String, String> SIGNATURES =
      Map.of(
          "x-amz-signature", "x-amz-.*",
          "x-goog-signature", "x-goog-.*",
          "signature",
              "signature|expires|awsaccesskeyid|x-amz-security-token|googleaccessid|key-pair-id|policy",
          "sig", "sig|s[eptv]|spr|sk(oid|tid|[estv])");

  private UnsignedUrl() {}

  static String of(String url) {
    String name = RemoteFiles.name(url);
    if (!url.startsWith(name + "?")) {
      return name;
    }
    List<String> parameters =
        List.of(url.substring(name.length() + 1).replaceFirst("(?s)#.*", "").split("&", -1));
    List<String> signing =
        parameters.stream()
            .map(UnsignedUrl::key)
            .filter(SIGNATURES::containsKey)
            .map(SIGNATURES::get)
            .toList();
    String query =
        parameters.stream()
            .filter(parameter -> signing.stream().noneMatch(key(parameter)::matches))
            .collect(Collectors.joining("&"));
    return query.isEmpty() ? name : name + "?" + query;
  }

  private static String key(String parameter) {
    return parameter.split("=", 2)[0].toLowerCase(Locale.ROOT);
  }
}
