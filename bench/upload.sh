#!/usr/bin/env bash
# Times acknowledged uploads into a new cluster on this Linux host, beside dd on the same disk.
#
# usage: bench/upload.sh [GB]    The size of each document; the default is 4.
#
# The cluster goes under $TMPDIR, and the sources under $SOURCES (default: /dev/shm).
set -euo pipefail
export LC_NUMERIC=C
spinecut=${SPINECUT:-$(dirname "$0")/../spinecut}
gigabytes=${1:-4}
documents=(random.xml random.json caterpillar.json threads.xml records.json)

dir=$(mktemp -d)
sources=$(mktemp -d -p "${SOURCES:-/dev/shm}")
trap '"$spinecut" down --dir "$dir" >/dev/null 2>&1; rm -rf "$dir" "$sources"' EXIT

written_kibibytes() {
  awk '$1 == "pgpgout" { print $2 }' /proc/vmstat
}

# Runs a command that moves one document's worth of bytes, and prints its MB/s and the disks'.
rate() {
  local start=${EPOCHREALTIME/[.,]/} written micros
  written=$(written_kibibytes)
  "$@" >/dev/null
  micros=$((${EPOCHREALTIME/[.,]/} - start))
  printf ' %6d (%4d)' $((gigabytes * 1000000000 / micros)) \
    $((($(written_kibibytes) - written) * 1024 / micros))
}

disk() {
  printf '%-30s' 'dd conv=fdatasync'
  rate dd if=/dev/zero of="$dir/dd" bs=1000000 count=$((gigabytes * 1000)) conv=fdatasync status=none
  rm "$dir/dd"
  echo
}

# Sends one file by this many processes at once, with any other options.
upload() {
  local file=$1 uploaders=$2 id=upload-$RANDOM-$RANDOM part pids=()
  shift 2
  for ((part = 1; part <= uploaders; part++)); do
    "$spinecut" ingest trial "$sources/$file" --dir "$dir" --id "$id" --part "$part/$uploaders" "$@" &
    pids+=($!)
  done
  for part in "${pids[@]}"; do wait "$part"; done
}

row() {
  local title=$1 rounds=$2
  shift 2
  printf '%-30s' "$title"
  for (( ; rounds > 0; rounds--)); do
    rate upload "$@"
    "$spinecut" rm trial --dir "$dir" >/dev/null
  done
  echo
}

"$spinecut" build >/dev/null
for file in "${documents[@]}"; do
  "$spinecut" generate --shape "${file%.*}" --format "${file#*.}" --size "${gigabytes}GB" \
    >"$sources/$file" &
done
"$spinecut" up --dir "$dir" --port 0 >/dev/null 2>&1
wait

echo "MB/s of each upload in turn (and of the host's disk writes): $gigabytes GB, $(nproc) cores"
disk
row 'random.xml on new nodes' 1 random.xml 1
for file in "${documents[@]}"; do
  row "$file" 3 "$file" 1
done
for uploaders in 1 2 4; do
  row "random.xml, uploaders: $uploaders" 1 random.xml "$uploaders" --connections 1
done
disk
