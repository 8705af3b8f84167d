# shellcheck shell=bash
# Keeps target/dist up to date with a checkout's sources. Sourced by ./spinecut.
#
# Each build is a folder target/dist/CHECKSUM, named after the sources and never changed, so a
# rebuild can't disturb running nodes. The file target/dist/current names the newest.

dist=$root/target/dist

sources_checksum() {
  (cd "$root" && find pom.xml ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z |
    xargs -0 cksum | cksum | tr ' ' -)
}

read_current_build() {
  [[ -f $dist/current ]] && read -r build <"$dist/current" && lib=$dist/$build && [[ -d $lib ]]
}

# Modification times are the quick test; the checksum decides when they say "changed".
build_is_fresh() {
  read_current_build || return 1
  [[ -n ${SPINECUT_NO_BUILD:-} ]] && return 0
  [[ -z $(find "$root"/pom.xml "$root"/*/pom.xml "$root"/*/src/main -newer "$dist/current" -print -quit) ]] &&
    return 0
  [[ $(sources_checksum) == "$build" ]] || return 1
  touch "$dist/current" 2>/dev/null || true
}

# A symbolic link to the owner's process id is made atomically, and needs no flock(1).
take_build_lock() {
  local lock=$root/target/build.lock owner told=
  until ln -s $$ "$lock" 2>/dev/null; do
    [[ -w $root/target ]] || { echo "spinecut: can't build: $root/target is read-only" >&2 && exit 70; }
    owner=$(readlink "$lock") || continue
    if [[ ! -d /proc/$owner ]] && ! kill -0 "$owner" 2>/dev/null; then
      [[ $(readlink "$lock") == "$owner" ]] && rm -f "$lock"
      continue
    fi
    [[ -n $told ]] || echo "spinecut: waiting for the build in process $owner" >&2
    told=yes
    sleep 0.3
  done
  trap 'rm -f "$root/target/build.lock"' EXIT
}

remove_unused_builds() {
  local running old
  running=$(ps -A -ww -o args= 2>/dev/null) || return 0
  for old in "$dist"/*/; do
    old=${old%/}
    [[ $old == "$lib" || $running == *"$old/"* ]] || rm -rf "$old" "$root/target/aot/${old##*/}"
  done
}

run_maven() {
  local log=$root/target/build.log staging=$root/target/staging
  if ! command -v mvn >/dev/null; then
    echo "spinecut: building needs Maven: sudo apt install maven, or brew install maven" >&2
    exit 69
  fi
  echo "spinecut: building (the first build downloads libraries and takes a minute or two)" >&2
  rm -rf "$staging" "$root/bench/target/lib"
  mkdir -p "$staging" "$dist"
  touch "$root/target/build.started"
  build=$(sources_checksum)
  lib=$dist/$build
  if ! (cd "$root" && JAVA_HOME=$jdk MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" \
    mvn -B -q -T2 -Dquick -Dmaven.test.skip -Ddist package) \
    </dev/null >"$log" 2>&1; then
    grep -a ERROR "$log" | head -n 10 >&2 || true
    echo "spinecut: the build failed; see $log. SPINECUT_NO_BUILD=1 runs the last good one." >&2
    exit 70
  fi
  cp "$root"/bench/target/lib/*.jar "$root/bench/target/spinecut-bench.jar" "$staging"
  cp "$staging"/spinecut-cli-*.jar "$staging/spinecut-cli.jar"
  [[ -d $lib ]] || mv "$staging" "$lib"
  echo "$build" >"$dist/next"
  # An edit made during the build must count as newer than it.
  touch -r "$root/target/build.started" "$dist/next"
  mv -f "$dist/next" "$dist/current"
  remove_unused_builds
}

# Sets $build, and $lib to the folder of jars.
build_if_needed() {
  build_is_fresh && return
  mkdir -p "$root/target" 2>/dev/null || true
  take_build_lock
  build_is_fresh || run_maven
  rm -f "$root/target/build.lock"
  trap - EXIT
}
