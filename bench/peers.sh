#!/usr/bin/env bash
# Times Spinecut beside DuckDB, Saxon and BaseX. Their jars are fetched here, and nowhere in the
# build that ./spinecut runs. Start it under taskset to give everything the same few cores.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)

# shellcheck source=packaging/jdk.sh
source "$root/packaging/jdk.sh"
find_jdk

lib=$("$root/spinecut" build)
JAVA_HOME=$jdk mvn -B -q -f "$root/pom.xml" -pl bench -am -Dquick -DskipTests -Dpeers package >&2

# The nodes run the immutable build in $lib; only the driver comes from the checkout.
exec "$jdk/bin/java" --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow -Djdk.xml.maxElementDepth=0 -XX:+UseParallelGC \
  -cp "$lib/spinecut-bench.jar:$root/bench/target/classes:$root/bench/target/peers/*" \
  io.spinecut.bench.peers.PeersCommand "$@"
