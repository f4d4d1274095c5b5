# A quarantine's reserve was lent out while it changed hands

**Found by** a losing design of the sharing, under which a test passed its cap by 1 W. Its trace showed a much larger gap, 22 s earlier, that the test could not see because the device was idle then.

**How it showed.** In the simulator, four `bmc` nodes shared 7,800 W, and one had been caught. When it had obeyed for long enough, the others were raised for one write, so that the four could have drawn 9,065 W. With a roster or an offer 60 ms late, a neighbour was granted the whole reserve on any kind of device.

**Cause.** The roots set a device's range aside while it is overdrawn, and its manager reserves that range for the rest of the quarantine. Each side let go before the other had taken over.

| The reserve passes | Who took it | Fix |
|---|---|---|
| to the manager | Other enclaves, as the root shared by a summary from before | Under the cap and each circuit, the root counts at least the reserves that its state has. That also keeps them while no manager answers |
| to the manager | The device's neighbours, if the higher offer came before the roster | In format 6 the offer names that roster, as it does after a change of circuits |
| to the roots | Its neighbours, if the roster came before the lower offer | The manager raises no node until the roots have confirmed a renewal from 100 ms later |

The test fails on every device, and under both kinds of limit, without any one of the three.

**Not chosen.** The manager could take the reserve before the roots let go. It would then count twice for a moment, and the other nodes would dip.
The roots could keep it throughout, which leaves nothing to hand over. That is the simpler design, but it changes every sum of headroom, and managers of 0.5.0 reserve the range anyway.

**Cost.** When a device is caught, the raises in its enclave wait for one or two renewals. A passed test frees the reserve only once the roots have recorded that, up to a second later.

**Left.** By reading: the root takes the larger of the reserves and the manager's stuck watts, so beside silent nodes it can count too little for one round trip. A takeover ends the manager's wait.

**Tests.** `TestNoNodeGetsAQuarantinesReserveWhileThatChangesHands`.
