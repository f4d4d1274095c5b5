#!/bin/sh
# Nothing is started or restarted: the changelog says in which order to restart.
set -e
systemd-sysusers wattlease.conf
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
