package io.spinecut.cli.launch;

import io.spinecut.cluster.node.NodeConfig;
import io.spinecut.cluster.node.NodeConfig.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The JVM flags of every node, however it is started. {@link JvmSizing} adds sizes where nodes
 * share a host.
 */
public final class NodeFlags {
  static final List<String> COMMON =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          // A vector that crosses a call is allocated, and the JIT won't always inline by itself.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=inline,*Vectors::*",
          // journal/collectors.md compares four. G1's default goal makes its usual pause long.
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=10",
          // Left to adapt, it marks a small heap every few collections, and a pause ends each
          // marking.
          "-XX:-G1UseAdaptiveIHOP",
          // No query makes a class. Looking for dead ones ends each marking with 100 ms of pause.
          "-XX:-ClassUnloadingWithConcurrentMark",
          // A heap that grows only as far as it must has a full collection each second of an
          // ingest.
          "-XX:MinHeapFreeRatio=75",
          "-XX:MaxHeapFreeRatio=90",
          // By default the compiler inlines each kernel into many callers, for no gain in speed.
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=800",
          "-XX:+UseCompactObjectHeaders",
          "-XX:MetaspaceSize=256m",
          "-XX:-UsePerfData");

  /**
   * Most of a coordinator's and a voter's code runs once a query. By default it would be
   * interpreted for the first 200 queries, and optimized only after 5,000.
   */
  private static final List<String> COMPILE_EARLY =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=4",
          // What was compiled while the optimizer was behind would stay so for 2,048 calls.
          "-XX:Tier2InvokeNotifyFreqLog=7",
          "-XX:Tier3InvocationThreshold=16",
          "-XX:Tier3MinInvocationThreshold=8",
          "-XX:Tier3InvokeNotifyFreqLog=8",
          "-XX:Tier4InvocationThreshold=500");

  private NodeFlags() {}

  static List<String> of(Role role) {
    List<String> flags = new ArrayList<>(COMMON);
    if (role == Role.WORKER) {
      // An idle worker shrinks to this.
      flags.add("-Xms24m");
      // To meet its goal for pauses on one core, G1 would collect every 16 MB, for twice the time.
      flags.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=12"));
      // Nor may a quiet spell make it so large that the next shuffle has a long pause.
      flags.add("-XX:G1MaxNewSizePercent=20");
      // A crashing worker then lives long enough to say which tasks were running.
      flags.add("-XX:OnError=sleep 1");
    } else {
      flags.add("-Xms64m");
      // One of each kind, so that the node can lower the priority of all that optimize.
      flags.add("-XX:CICompilerCount=2");
      flags.addAll(COMPILE_EARLY);
      if (System.getProperty("os.name").equals("Linux")) {
        // A query touches much code and data once each. A worker's heap shrinks and grows beside a
        // full page cache, where a huge page can be slow to come by.
        flags.add("-XX:+UseTransparentHugePages");
      }
    }
    if (role == Role.CATALOG) {
      // Only a full heap may clear the HeapCanary, however long ago the last collection was.
      flags.add("-XX:SoftRefLRUPolicyMSPerMB=100000000");
    }
    return flags;
  }

  /** For the launch script: prints a flag a line, given the arguments of {@code spinecut node}. */
  public static void main(String[] arguments) {
    String line = String.join("\n", arguments).replace("--config=", "--config\n");
    List<String> words = line.lines().dropWhile(word -> !word.equals("--config")).toList();
    Role role;
    try {
      role = NodeConfig.load(Path.of(words.get(1))).role();
    } catch (RuntimeException forTheNodeToReport) {
      role = Role.CATALOG;
    }
    of(role).forEach(System.out::println);
  }
}
