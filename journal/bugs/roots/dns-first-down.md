# A dead name server kept restarted roots out

**Found by** an earlier independent check, by a model.

**How it showed.** The first of two name servers died. No command reached a root, and a root that restarted never rejoined (`faults/roots/dns-first-down.sh`).

**Cause.** The system asks the second server after 5 s. Roots gave a lookup 5 s, and clients gave it and the connection 1 s together.

**Fix.** Roots and clients share `dial.Dialer`, which leaves a lookup's time to the system. Once a name is known, a dial uses its last addresses and refreshes them on the side.

**Tests.** `TestSlowLookupIsWaitedForOnlyOnce` and `TestHostThatMovedIsFound`.

**Cost.** A host whose name has moved is found one dial later. A new process still waits the 5 s once, so `status` and `root list` then need a longer `--timeout`.
