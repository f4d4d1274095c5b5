#!/usr/bin/env bash
# Builds a tarball and a .deb into dist/. GOARCH picks another processor.
# Both hold the same tree: the tarball
# is unpacked into /usr/local, and the .deb installs into /usr.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

VERSION=$(packaging/version.sh CHANGELOG.md)
GOARCH=$(go env GOARCH)
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
commit=$(git describe --always --dirty --exclude '*')
export VERSION GOARCH SOURCE_DATE_EPOCH

stage=dist/stage
rm -rf "$stage"
mkdir -p "$stage/share/doc/wattlease"
CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags "-s -X wattlease/internal/base/version.release=$VERSION+$commit" -o "$stage/bin/wattlease" ./cmd/wattlease
cp -r packaging/lib "$stage"
cp -r CHANGELOG.md docs/* "$stage/share/doc/wattlease"
cp packaging/prometheus/alerts.yml "$stage/share/doc/wattlease"
cp LICENSE "$stage/share/doc/wattlease/copyright"
packaging/licences.sh "$stage/share/doc/wattlease/licences"

name=wattlease_${VERSION}_$GOARCH
tar --sort=name --owner=0 --group=0 --mtime="@$SOURCE_DATE_EPOCH" -C "$stage" -czf "dist/$name.tar.gz" bin lib share
# nfpm runs here, so it is built for this processor whatever GOARCH says.
nfpm=$(GOARCH='' GOOS='' go tool -modfile=tools/go.mod -n nfpm)
"$nfpm" package --config packaging/nfpm.yaml --target "dist/$name.deb" >/dev/null
rm -r "$stage"
(cd dist && sha256sum "$name.tar.gz" "$name.deb" | tee SHA256SUMS)
