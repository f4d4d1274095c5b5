#!/usr/bin/env bash
# Copies the manual and the README into one directory, and mends its links for that. Links to what is not shipped become plain text.
set -euo pipefail
target=$(realpath "$1")
cd "$(dirname "$0")/.."
cp -r README.md CHANGELOG.md docs/* packaging/prometheus/alerts.yml packaging/grafana/dashboard.json "$target"
cp LICENSE "$target/copyright"
cd "$target"
sed -Ei 's#\[([^][]*)\]\((\.\./)*(journal|faults|scenarios|internal|tools)/[^)]*\)#\1#g' ./*.md dev/*.md reference/*.md
sed -Ei -e 's#\]\((\.\./)?(docs/|packaging/[a-z]+/)?#](#g' -e 's#\]\(LICENSE\)#](copyright)#g' ./*.md
sed -Ei 's#\]\(\.\./\.\./(packaging/[a-z]+/)?#](../#g' dev/*.md reference/*.md
