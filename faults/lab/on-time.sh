#!/bin/bash
# The Go tests on real processes, with all that they demand only of a host that stalls nothing (internal/testutil/punctual). It needs idle cores.
# Right: an upgrade ends no lease, the lab's faults hit only their targets, Slurm's hook meets its deadline, and first answers have every reading.
go test -count=1 ./cmd/wattlease ./packaging -punctual
