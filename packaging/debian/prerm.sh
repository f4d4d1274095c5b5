#!/bin/sh
# Keys and the roots' data stay, even on a purge.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl stop 'wattlease-*'
fi
