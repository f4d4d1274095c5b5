#!/usr/bin/env bash
# Builds the image's programs, and their licences, into a directory.
set -euo pipefail
stage=$(realpath -m "$1")
cd "$(dirname "$0")/../.."

release=$(packaging/version.sh CHANGELOG.md)
build() {
	go build -buildvcs=false -ldflags "-s -X wattlease/internal/base/version.release=$release" -o "$stage/bin/$1" "./cmd/$1"
}
build wattlease
build wattlease-kube
build wattlease-guard
packaging/licences.sh "$stage/share/doc/wattlease/licences" ./cmd/wattlease-kube
