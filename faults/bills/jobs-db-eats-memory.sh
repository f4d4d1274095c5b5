#!/bin/bash
# One bit flips in the header of one page of a follower's jobs.db (its count of overflow pages), and the root is started.
# Right: "Nothing that goes wrong with this file stops a root" (docs/past.md): it sets the file aside and rejoins.
# This script kills the root at 3 GB, to spare the machine.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl job start 1 n01 >/dev/null; wl job end 1 >/dev/null; sleep 5; n=$(($(leader) % 3 + 1)); stop root$n
python3 - "$D/data-$n/jobs.db" <<'X'
import struct, sys
b = bytearray(open(sys.argv[1], 'rb').read())
page = max((struct.unpack_from('<5Q', b, at + 32) for at in (0, 4096)), key=lambda meta: meta[4])[0]
b[page * 4096 + 15] ^= 0x40; open(sys.argv[1], 'r+b').write(b)
X
bad=0; for start in 1 2; do
  root $n; v=PID_root$n; began=$SECONDS
  while ((SECONDS - began < 20)) && mb=$(awk '{ print int($2 / 256) }' /proc/${!v}/statm) && ((mb < 3000)); do sleep 0.1; done
  echo "start $start: root $n has $mb MB after $((SECONDS - began)) s, and is $(wl root list | awk -v n=$n '$1 == n { print $3 }'); its directory has:" $(ls "$D/data-$n")
  wl root list | grep -qE "^$n .*(follower|leader)" || bad=1; kill -9 "${!v}"; wait "${!v}" 2>/dev/null
done; exit $bad
