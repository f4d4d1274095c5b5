#!/usr/bin/env bash
# Copies the licences and notices of all that is built into the two programs, and any others that follow, to a directory.
# It fails if a module has none.
set -euo pipefail
out=$(realpath -m "$1")
cd "$(dirname "$0")/.."

# copy NAME DIR takes those of subdirectories too, where a module keeps code that it has borrowed.
copy() {
	local files file
	files=$(find "$2" -name testdata -prune -o -type f -regextype posix-extended \
		-iregex '.*/(licen[cs]e|copying|notice|patents)([-.][^/]*)?' ! -name '*.go' -printf '%P\n')
	if [[ -z $files ]]; then
		echo "$1 has no licence in $2" >&2
		exit 1
	fi
	while read -r file; do
		install -D -m 644 "$2/$file" "$out/$1/$file"
	done <<<"$files"
}

CGO_ENABLED=1 GOOS=linux go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/wattlease ./cmd/wattlease-guard "${@:2}" |
	sort -u | while read -r module dir; do copy "$module" "$dir"; done
copy uplot internal/operator/web/plot/uplot

# NVIDIA's header asks that its opening notice be in the documentation of whatever is built with it.
nvml=github.com/NVIDIA/go-nvml
sed '/^ \*\//q' "$(go list -m -f '{{.Dir}}' $nvml)/pkg/nvml/nvml.h" >"$out/$nvml/NOTICE.nvml.h"

# Debian's Go has no LICENSE in GOROOT. Go's own libraries have the same text.
go_licence=$(go env GOROOT)/LICENSE
[[ -f $go_licence ]] || go_licence=$out/golang.org/x/sys/LICENSE
install -D -m 644 "$go_licence" "$out/go/LICENSE"
