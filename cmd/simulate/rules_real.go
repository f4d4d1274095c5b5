package main

// realNodeRules are those by which parents wait for a real node's watchdog, and reserve what it draws as it boots.
var realNodeRules = []rule{
	{"a report includes a lease that has run out until the watchdog has fired", "node/agent/writes.go", "h.Watchdog + h.Settle", "h.Settle"},
	{"a write that never landed counts until the watchdog has fired", "node/agent/writes.go", "now.Sub(o.Until) >= w.linger", "now.Sub(o.Until) >= settle"},
	{"a manager waits for a lapsed node's watchdog", "protocol/wire/messages.go", "m.Guard.Watchdog + m.Timing.Settle", "m.Timing.Settle"},
	{"the reserve waits for the nodes' watchdogs", "manager/grants/takeover.go", "n.Linger()", "n.Timing.Settle"},
	{"the reserve waits for the longest watchdog until the roster is known", "manager/grants/takeover.go", "datasheet.MaxWatchdog + ", ""},
	{"an offer says that its enclave has real nodes", "root/offers/enclave.go", "Guarded: e.saved.Guarded,", ""},
	{"the root waits for a lapsed enclave's watchdogs", "root/state/state.go", "e.LongestWatchdog + e.LongestSettle", "e.LongestSettle"},
	{"a late announcement shortens no enclave's watchdog", "root/state/state.go", "max(e.LongestWatchdog, n.Guard().Watchdog)", "n.Guard().Watchdog"},
	{"a late announcement shortens no roster's watchdog", "root/guards.go", "guard.Watchdog = e.LongestWatchdog", ""},
	{"a recovery keeps the longest watchdog", "root/state/recovery.go", "LongestWatchdog: e.LongestWatchdog,", ""},
	{"a limit is applied a watchdog's timeout ahead", "root/state/window.go", "e.Linger()", "e.Settle()"},

	{"an older root reads a real node as one that it refuses", "base/datasheet/guard.go", "h.Min, h.Guard = h.Max, Guard{}", "h.Guard = Guard{}"},
	{"a real node is refused until every root knows of guards", "root/announce.go", "r.state.Format() < state.GuardFormat", "false"},
	{"an older manager of a real node is not confirmed", "root/guards.go", "e != nil && e.Guarded", "e != nil && false"},
	{"a boot is refused until every root knows of guards", "root/root.go", "r.Format() < state.GuardFormat", "false"},

	{"a real node with a simulated device counts as in shadow", "root/state/boot.go", "h != nil && !h.Guarded()", "h != nil && false"},
	{"a first floor covers a boot", "base/datasheet/datasheet.go", "max(s.Min, s.Boot)", "s.Min"},
	{"a floor follows a boot", "root/state/hardware.go", "Min: max(r.Min, boot)", "Min: r.Min"},
	{"a real node with no boot counts at its highest setting", "root/state/boot.go", "declared == 0 && h.Watchdog > 0", "false"},
	{"a machine with no lease is reserved its boot", "root/state/strays.go", "s.unleasedDraw(a)", "a.leastDraw()"},
	{"a replacement is reserved its boot at once", "root/state/announcements.go", "s.reserveFoundFloor(n, successor.Floor)", "s.reserveFoundFloor(n, a.leastDraw())"},
	{"a node is reserved its boot once it is heard", "root/state/announcements.go", "max(n.Reserved, n.boot()))", "n.Reserved)"},
	{"a boot that is reserved is no room for its floor", "root/state/floors.go", " && !n.underBoot()", ""},
	{"a boot that is not credible is refused", "root/state/announcements.go", "s.unleasedDraw(a) <=", "a.leastDraw() <="},
	{"a floor under a boot rises once there is room", "root/state/floors.go", " || n.underBoot()", ""},
	{"a node that is added back has room for its boot", "root/state/members.go", "bootDraw(sheet.Boot, stray.Hardware)", "sheet.Boot"},
	{"a lower floor that is confirmed frees none of a boot", "root/state/floors.go", "max(n.Published, n.boot())", "n.Published"},
}
