#!/usr/bin/env bash
# Builds a tarball, a .deb and an .rpm into dist/, or into the directory that is given. All hold the same
# tree: the tarball is unpacked into /usr/local, and the packages install into /usr.
# GOARCH picks another processor, and CC its C compiler. CGO_ENABLED=0 does without one, and without NVML.
set -euo pipefail
dist=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
umask 022

VERSION=$(packaging/version.sh CHANGELOG.md)
GOARCH=$(go env GOARCH)
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
commit=$(git describe --always --dirty --exclude '*')
export VERSION GOARCH SOURCE_DATE_EPOCH

# Go would leave cgo out of a build for another processor, and with it NVIDIA's GPUs.
cgo=${CGO_ENABLED:-1}
if [[ $cgo == 1 && $GOARCH != "$(go env GOHOSTARCH)" && -z ${CC:-} ]]; then
	echo "the guard needs a C compiler for $GOARCH: set CC, such as to aarch64-linux-gnu-gcc, or set CGO_ENABLED=0 to do without NVIDIA's GPUs" >&2
	exit 1
fi

export STAGE=$dist/stage
rm -rf "$STAGE"
mkdir -p "$STAGE/share/doc/wattlease"
build() {
	GOOS=linux go build -trimpath -ldflags "-s -X wattlease/internal/base/version.release=$VERSION+$commit" -o "$STAGE/bin/$1" "./cmd/$1"
}
CGO_ENABLED=0 build wattlease
CGO_ENABLED=$cgo CGO_CFLAGS="-O2 -Wno-deprecated-declarations" build wattlease-guard
# With cgo, the guard needs a glibc that has the newest symbols that it was linked to.
glibc=$({ grep -ao 'GLIBC_2\.[0-9]\+' "$STAGE/bin/wattlease-guard" || true; } | sort -V | sed -n '$s/GLIBC_//p')
export DEB_LIBC=${glibc:+libc6 (>= $glibc)} RPM_LIBC=${glibc:+glibc >= $glibc}
cp -r packaging/lib "$STAGE"
packaging/docs.sh "$STAGE/share/doc/wattlease"
packaging/licences.sh "$STAGE/share/doc/wattlease/licences"

name=wattlease_${VERSION}_$GOARCH
tar --sort=name --owner=0 --group=0 --mtime="@$SOURCE_DATE_EPOCH" -C "$STAGE" -czf "$dist/$name.tar.gz" bin lib share
# nfpm runs here, so it is built for this processor whatever GOARCH says.
nfpm=$(GOARCH='' GOOS='' CGO_ENABLED=0 go tool -modfile=tools/go.mod -n nfpm)
for format in deb rpm; do
	"$nfpm" package --config packaging/nfpm.yaml --target "$dist/$name.$format" >/dev/null
done
rm -r "$STAGE"
(cd "$dist" && sha256sum "$name".{tar.gz,deb,rpm} | tee SHA256SUMS)
