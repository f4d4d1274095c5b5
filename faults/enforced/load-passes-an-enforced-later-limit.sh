#!/bin/bash
# As in later-limit-loses-its-room-for-holds with HOW=load: a later limit is called enforced, a load then takes its room for holds, and the nodes that keep their settings hang.
# Right (A3): the limit holds, or is no longer called enforced. CONTROL=1 adds the load before the limit is saved.
# Wrong: the load's change stayed pending, but the limit was passed by 17kW, and its own revision still said enforced.
HOW=load exec "$(dirname "$0")/later-limit-loses-its-room-for-holds.sh"
