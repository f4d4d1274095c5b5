#!/bin/bash
# One bit flips in bytes 10-35 of a backup: the gzip comment, which no checksum covers.
# Right: `restore --dry-run` calls the file damaged, or still finds its job record.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl job start 1 n01 >/dev/null; sleep 1; wl job end 1 >/dev/null; try backup "$D/b"
python3 -c 'import sys; b = bytearray(open(sys.argv[1], "rb").read()); b[29] ^= 1; open(sys.argv[1], "wb").write(b)' "$D/b"
said=$(try restore "$D/b" --dry-run); echo "$said"; [[ $said != *"[exit 0]"* || $said == *"1 job record"* ]]
