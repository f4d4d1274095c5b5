#!/bin/bash
# As in change-of-roots-ends-a-proven-doubt with HOW=before: an operator adds a root to rolled-back ones, before any cache that knows of today's roots is heard.
# Right (recovery.md): such a cache raises the doubt at any time. Wrong: lists are compared by their places in the log, so the new one passes for later, and the old cap stays.
HOW=before exec "$(dirname "$0")/change-of-roots-ends-a-proven-doubt.sh"
