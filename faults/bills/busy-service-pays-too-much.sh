#!/bin/bash
# A Kubernetes service starts and ends ten pods a second, on virtual time, in ten runs.
# Right: each bill is within 1% of the pods' node time. Wrong: all are too high, and about one in three by 1 to 2%.
OPEN_BUGS=1 go test -count=10 ./internal/operator/kube -run 'TestABusyServiceIsBilledRightThroughAnOutage/ten'
