# A leader that lost long datagrams blamed the managers

**Found by** an independent test of the real programs, by a model.

**How it showed.** The leader's link dropped datagrams of over 800 bytes. After one `floor set` it took the enclave from one manager after another, and 128 nodes stayed at their floors.

**Cause.** Managers rated roots only by heartbeats, which are short. A roster that got lost was always charged to its manager.

**Fix.** While an enclave is overdue, the leader has all managers pad every other heartbeat, and roots answer at the same length. Such a link then shows as lossy, and the usual rule moves the work of whoever has it. Padding at all times would cost 14 kB/s a manager each way.

**Tests.** `TestALeaderWhoseLinkDropsLongDatagramsHandsOver`; script `leader-small-mtu`.
