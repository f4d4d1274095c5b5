#!/bin/bash
# As copy-with-old-agent, but the originals' agents and the copies' are both of the last release ($FORMAT6).
ORIGINAL=old COPY=old exec "$(dirname "$0")/copy-with-old-agent.sh"
