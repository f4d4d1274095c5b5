# Under a ramp, hung nodes with a hold sent the healthy ones to their floors

Found by pausing agents at random on real processes, under `ramp set 60kW/min`, with `reclaim_after` set. No seed draws a ramp together with a hold.

With half of 64 nodes paused, the other half went from 80.0 to 41.8 kW, of which 38.4 kW were floors. On the return, the settings rose by 45 kW in 3 s.
With no hold, the same pause cost the healthy nodes nothing.

The manager took a lapsed lease off the ramp, and also counted its watts as stuck inside the enclave's offer. So they were missing twice,
and when the node answered, the stuck ones were free at once.

| Option | Verdict |
|---|---|
| Have the root add such watts to the allowance, as it does for a whole enclave that has lapsed | Not built. An election forgets the sum, so it needs a field in each summary |
| Take the watts off the ramp only as the hold frees them | Chosen. It also suits a node that really hangs, and still draws them |

The healthy nodes now keep all their watts, and the rise is 3 kW in 3 s, also through a takeover, an election, `node off` and a hold that runs out.
Shown by `hold-under-ramp-floors-others`.

## An election forgot the same for a whole enclave

If no manager runs, the root takes the whole offer off the ramp, and adds what stays held to the allowance. With no hold that lasts a second or two, so no leader passed it on.
With one it may last for good. After an election the healthy nodes fell from 8.7 kW above their floors to none, and the return brought 17 kW at once.
The log's count for the enclave now has those watts (`election-forgets-lapsed-hold`).

## A second takeover took the same watts off again

After all that, a second takeover with an election made the return cost the others what they had regained: they fell from 59 to 40 kW in 4 runs of 4 (`hold-leaves-ramp-twice`).
The successor gave up the watts that the hold freed, which the root had taken off already. The root now sets such a fall against those first, as far as the same summary frees them.
`TestUnderARampAHoldComesOffOnlyOnceThroughTwoTakeovers` shows it.
