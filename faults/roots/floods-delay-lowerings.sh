#!/bin/bash
# 9,600 nodes get a flood of job notices or lists, while the cap is lowered twice a second. It needs 32 idle cores.
# Right (testing.md): no lowering is 200 ms slower than usual. Wrong: the slowest takes 0.5 to 1.1 s, where 0.13 s is usual.
[[ ${LARGE:-} ]] || { echo "this would starve every other script: run it alone, with LARGE=1"; exit 2; }
go run ./cmd/crowd overload --binary "$WL" --only quiet,small-notices,large-notices,lists
