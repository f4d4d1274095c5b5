#!/usr/bin/env bash
# Copies the manual into one directory, and mends its links for that. Links to what is not shipped become plain text.
set -euo pipefail
target=$(realpath "$1")
cd "$(dirname "$0")/.."
cp -r README.md CHANGELOG.md docs/* packaging/prometheus/alerts.yml packaging/grafana/dashboard.json "$target"
cp LICENSE "$target/copyright"
sed -Ei -e 's#\[([^][]*)\]\((\.\./)?(journal|faults|scenarios|internal)/[^)]*\)#\1#g' \
	-e 's#\]\((\.\./)?(docs/|packaging/[a-z]+/)?#](#g' -e 's#\]\(LICENSE\)#](copyright)#g' "$target"/*.md
