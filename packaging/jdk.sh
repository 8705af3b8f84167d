# shellcheck shell=bash
# Finds Java 25 without starting a JVM. Sourced by ./spinecut and .ci/run.

# Whether a folder holds Java 25, with a compiler if it is to build a checkout.
is_jdk_25() {
  local line
  [[ -x $1/bin/java && -f $1/release ]] || return 1
  [[ -x $1/bin/javac || ! -f $root/pom.xml || -f $root/target/dist/current ]] || return 1
  while IFS= read -r line; do
    [[ $line == 'JAVA_VERSION="25'[\".-]* ]] && return 0
  done <"$1/release"
  return 1
}

# Sets $jdk, or returns 1.
locate_jdk() {
  local home=${HOME:-/nonexistent} on_path
  for jdk in "${SPINECUT_JAVA_HOME:-}" "${JAVA_HOME:-}" \
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /usr/local/*jdk* /opt/java/* /opt/*jdk* \
    "$home"/.sdkman/candidates/java/* "$home"/.jdks/* "$home"/.asdf/installs/java/* \
    "$home"/.local/share/mise/installs/java/* "$home"/.gradle/jdks/* "${CONDA_PREFIX:-}/lib/jvm" \
    {,"$home"}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    [[ -n $jdk ]] && is_jdk_25 "$jdk" && return 0
  done
  on_path=$(command -v java) || return 1
  on_path=$(readlink -f "$on_path")
  jdk=${on_path%/bin/java}
  is_jdk_25 "$jdk"
}

# Sets $jdk, or says how to install one and exits.
find_jdk() {
  locate_jdk && return
  cat >&2 <<'MESSAGE'
spinecut: no JDK 25 was found. Install one, for example:
  Debian 13, Ubuntu:  sudo apt install openjdk-25-jdk-headless
  Fedora:             sudo dnf install java-25-openjdk-devel
  macOS:              brew install --cask temurin@25
  without root:       conda install -c conda-forge openjdk=25, or unpack one from https://adoptium.net
If it is in an unusual place, set JAVA_HOME to it.
MESSAGE
  exit 69
}
