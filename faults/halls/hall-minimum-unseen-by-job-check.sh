#!/usr/bin/env bash
# Two busy halls share 280kW, and one has a minimum of 180kW. `job check` there must find room for a job of 64 times 2.7kW, as its devices do.
# The bug: it went by an even split of the site, so the script that keeps Slurm's jobs waiting would close the partition.
source "$(dirname "$0")/../lib/sitelib.sh"
site 280kW; cluster east 1; cluster west 2; admit east 80kW; admit west 80kW; reach east 140 20
at site hall minimum east 180kW || unfit "no minimum"
reach east 180 20
within 5 at east job check 'east[01-64]' --want 2.7kW || exit 1
! at east job check 'east[01-64]' --want 3kW
