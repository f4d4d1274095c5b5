#!/bin/bash
# As upgrade-keeps-the-past, but from the last release.
FORMAT2=$RELEASED exec "$(dirname "$0")/upgrade-keeps-the-past.sh"
