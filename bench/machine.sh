#!/usr/bin/env bash
# Starts this machine's nodes of a cluster for benchmarks, in the background. Run it on every machine.
# Run again, it starts those that are down, on their data.
#
# usage: bench/machine.sh SECRETS DIR CATALOG HOST [ROLE...]
#   SECRETS  the folder that 'spinecut init' made, with the names of the machines that serve the API
#   DIR      for the nodes' settings, data, logs and process ids
#   CATALOG  the five catalog machines, separated by commas. Each serves the API on port 7400
#   HOST     this machine's name. It runs a catalog node if it is in CATALOG
#   ROLE     worker; workers=N, which share the cores; or coordinator, which serves the API on port 7402
#
# $SPINECUT is the command to run, by default this checkout's. $RACK is this machine's rack, if it has one.
set -euo pipefail
if (($# < 4)); then
  sed -n '5,12s/^# \{0,1\}//p' "$0" >&2
  exit 2
fi
spinecut=${SPINECUT:-$(dirname "$0")/../spinecut}
secrets=$(realpath "$1")
dir=$(mkdir -p "$2" && realpath "$2")
IFS=, read -r -a catalog <<<"$3"
host=$4
shift 4

voters=
for machine in "${catalog[@]}"; do voters+=${voters:+,}c-$machine@$machine:7401; done

# Writes DIR/ID.properties, with any further settings.
configure() {
  local id=$1 role=$2
  shift 2
  printf '%s\n' "role = $role" "id = $id" "dir = $dir/$id" "secrets = $secrets" "catalog = $voters" \
    "machine = $host" ${RACK:+"rack = $RACK"} "$@" >"$dir/$id.properties"
}

start() {
  local id=$1
  if [[ -f $dir/$id.pid ]] && kill -0 "$(<"$dir/$id.pid")" 2>/dev/null; then return; fi
  nohup "$spinecut" node --config "$dir/$id.properties" </dev/null >>"$dir/$id.log" 2>&1 &
  echo $! >"$dir/$id.pid"
}

for machine in "${catalog[@]}"; do
  [[ $machine == "$host" ]] || continue
  configure "c-$host" catalog "api.tls = on"
  [[ -d $dir/c-$host ]] || "$spinecut" node --config "$dir/c-$host.properties" --bootstrap
  start "c-$host"
done

for role in "$@"; do
  case $role in
    worker)
      configure "w-$host" worker "host = $host" "port = 7410"
      start "w-$host"
      ;;
    workers=*)
      configure "w-$host" worker "host = $host" "port = 7410"
      "$spinecut" workers --config "$dir/w-$host.properties" --count "${role#*=}"
      ;;
    coordinator)
      configure "q-$host" coordinator "host = $host" "port = 7403" "api.port = 7402" "api.tls = on"
      start "q-$host"
      ;;
    *)
      echo "machine.sh: no role is called '$role'" >&2
      exit 2
      ;;
  esac
done
