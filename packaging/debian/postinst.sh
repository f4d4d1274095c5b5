#!/bin/sh
# Nothing is started or restarted: roots must be restarted one at a time.
set -e
systemd-sysusers wattlease.conf
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
