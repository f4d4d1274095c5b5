# A takeover holds up `node on` for nodes that lost power (open)

**Found by** an independent check of a record, by a model.

**How it shows.** Nodes with an endless hold lose power with no `node off`, their floor is raised, and their manager restarts. `node on` is then not enforced, though the floors fit their circuit. No limit is passed, and `node off` ends it, as `status` says. 0.4.0 does the same.

**Cause, as read.** The new manager does not know what they held, and counts them at their highest setting. Their raise then waits for room that the circuit cannot have.

**Why it stays.** The circuit has 30 kW, of which the 16 old floors take 19.2 and the takeover's reserve 10.8. What each node held died with the manager, so these two histories look the same:

| Before the manager died | Then | Once the dead nodes boot with floors of 1.5 kW |
|---|---|---|
| Each node held 675 W above its floor | All 16 lost power | 24 kW, so `node on` could be enforced |
| Six nodes had just taken 1.8 kW each | Those six hung, and ten lost power | 6 × 3 + 10 × 1.5 = 33 kW, so it must not be |

`node on` may name nodes that run, so it does not tell them apart. `node off` does.

**What lost,** on paper. Sharing the reserve equally among the silent nodes would pass the script, and calls the second history enforced. The leader's last readings are no bound, since a manager moves watts without it.
Making each raise inside an enclave wait for the log would give one, at the price of a commit for every raise.

**Test.** `takeover-holds-up-node-on`, which is expected to fail.
