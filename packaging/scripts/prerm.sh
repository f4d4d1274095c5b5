#!/bin/sh
# Keys and the roots' data stay, even on a purge.
set -e
# dpkg says "remove", and rpm how many versions will be left. An upgrade stops nothing.
if { [ "$1" = remove ] || [ "$1" = 0 ]; } && [ -d /run/systemd/system ]; then
	systemctl stop 'wattlease-*'
fi
