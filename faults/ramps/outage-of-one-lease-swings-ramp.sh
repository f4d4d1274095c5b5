#!/bin/bash
# Under a ramp, the roots return just as one lease ends. It tries every millisecond of outage from 3.9 to 4.3 s, in the simulator.
# Right: the settings rise only at the ramp's rate. Wrong: another enclave is cut by 500 W, and gets them back at once.
go test -count=1 ./internal/verify/sim -outage.step 1ms -run 'TestARampBoundsTheRiseAfterAnOutageOfAnyLength/roots_for_(3\.9|4\.[012])'
