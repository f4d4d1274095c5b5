# `/readyz` said 200 when a restart would take the machine to its floors

The manual gave `/readyz` two uses: routing calls, and pacing restarts. With one root of three dead they conflict. The other two must take calls, and neither may stop.

Making `/readyz` strict would have a load balancer drop every root at the first failure, just when someone may need to lower the cap. So the second use has a path of its
own, `/restartz`, and `root list` says when no root can be spared.

# A slow read was called an outage

A read that outlasted its timeout said that no leader had answered, and `status` that the nodes were falling. The client's first try goes to the presumed leader without asking
whether it leads, so a slow leader looked like a dead one. The client now asks all roots once, a second before it gives up. Asking throughout would have added a call a second to every long poll.
A leader whose own wait for its loop ran out also answered `not_leader`; it now answers `rate_limited`.
