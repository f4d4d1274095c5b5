#!/bin/bash
# Two clusters, with other keys and other roots, each have their directory at the same path, as /etc/wattlease on two halls' machines. A person's home is shared, as over NFS.
# She signs in at the first as a viewer. At the second she runs a command, signs in, and signs out. Then she goes back to the first.
# Right (sign-in.md: "a site and each hall have their own sessions, so log in at each", and none "falls back to admin.token"): she is still the viewer there. CONTROL=1 gives the clusters two paths.
# Wrong: the second takes the first's session for its own under old keys, and its login deletes that unended. At the first, her commands then run as admin.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../access/signinlib.sh"
roots; provider
wl init "$D/second" --nodes 'w[01-64]' --cap 190kW --roots "$NET.11,$NET.12,$NET.13" >/dev/null || unfit "init failed"
cp -p "$D/c/roots/sign-in.yaml" "$D/second/roots/"
for n in 1 2 3; do mkdir "$RUNTIME_DIRECTORY/second$n"; RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/second$n bg "second$n" "$WL" root --cluster "$D/second" --id $n --data "$D/second-$n" --create; done
wl token whoami --cluster "$D/second" --timeout 30s >/dev/null || unfit "the second cluster does not serve"
on() { export AT=$D/etc${CONTROL:+-$1}; ln -sfn "$D/$1" "$AT"; } # goes to a machine of that cluster
on c; login ana viewer || unfit "no sign-in at the first"
on second; as ana token whoami; login ana viewer || unfit "no sign-in at the second"; as ana logout || unfit "no sign-out"
on c; as ana token whoami | tee "$D/who"
grep -q user:ana "$D/who"
