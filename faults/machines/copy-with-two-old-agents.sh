#!/bin/bash
# As copy-with-old-agent, but the originals' agents and the copies' are both of 0.2.0 ($RELEASED).
ORIGINAL=old COPY=old exec "$(dirname "$0")/copy-with-old-agent.sh"
