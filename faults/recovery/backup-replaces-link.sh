#!/bin/bash
# The backup's name is a link to a file on other storage; then it is a link to standard output, which is what /dev/stdout is.
# Right: the backup goes where the name leads, or the command refuses.
# 541ef50: exit 0, and the link is replaced by a file. The other storage keeps the old backup, and the pipe gets one line of text.
. "$(dirname "$0")/../lib/lib.sh"
up; cd "$D" || exit 2; mkdir offsite; wl backup offsite/latest >/dev/null; wl cap set 150kW >/dev/null
ln -s offsite/latest nightly; ln -s /proc/self/fd/1 stdout; file=offsite/latest pipe=
[ -n "$CONTROL" ] || { file=nightly pipe=stdout; }
right=0
if wl backup $file; then wl restore offsite/latest --dry-run >held; cat held; grep -q "cap 150kW" held || right=1; fi
if [ -n "$pipe" ] && (set -o pipefail; wl backup $pipe | cat >piped); then wl restore piped --dry-run || right=1; fi
ls -l nightly stdout
exit $right
