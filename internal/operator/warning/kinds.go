package warning

// These are all the warnings. Within one severity, an earlier one is shown first. A code stands for one kind of
// trouble, and its text gives the particulars, so look for one that fits before you add another. After any change
// here, run `go test ./internal/operator/warning -update`, which rewrites the manual's table and the alert rules to match.
var (
	// A breaker may trip.
	FloorsOverCap = declare("floors_over_cap", Page,
		"machines that were heard, a load or a recovery have pushed the reserved floors past the ceiling. Every node is at its floor")
	FloorsOverLimit = declare("floors_over_limit", Page,
		"floors pass a circuit's limit, which holds only that circuit's nodes at their floors")
	OverdrawsOverLimit = declare("overdraws_over_limit", Page,
		"devices that draw above their grants may pass the ceiling or a circuit's limit, although the other nodes are at their floors")
	ShadowUnderEnforced = declare("shadow_under_enforced", Page,
		"nodes are in [shadow](shadow.md) under a limit that is enforced. They count at their highest settings, and the others are cut")

	// The roots cannot act.
	CannotSave = declare("cannot_save", Page,
		"most roots cannot write their disks, so no change can be saved")
	EnclavesUnserved = declare("enclaves_unserved", Page,
		"no manager answers for some or all enclaves, or none is new enough for their real nodes, so those fall to their floors")
	HoldOff = declare("hold_off", Page,
		"nodes stay at their floors until a [recovery](deploying.md#after-a-restore-or-an-accepted-loss) is over. It lists what is unconfirmed")
	CapOverdue = declare("cap_overdue", Page,
		"a cap or a named limit is not enforced 5 s after it was saved, plus the slowest device's `settle`",
		FloorsOverCap, OverdrawsOverLimit, ShadowUnderEnforced, CannotSave, EnclavesUnserved)
	LimitOverdue = declare("limit_overdue", Page,
		"a circuit's limit is overdue in the same way",
		FloorsOverLimit, OverdrawsOverLimit, ShadowUnderEnforced, CannotSave, EnclavesUnserved)
	RecordsLost = declare("records_lost", Page,
		"the [records of jobs](past.md#where-it-is-kept) are damaged or missing on every root that answers, or a root cannot write them")

	// The cluster goes on, with fewer watts or less to spare.
	RootMissing = declare("root_missing", Ticket,
		"a root does not count: it is not heard, is catching up, or has another cluster's data").alertedBy("WattleaseRootMissing")
	RootDiskStalled = declare("root_disk_stalled", Ticket,
		"a root's disk is full or has stalled",
		CannotSave).alertedBy("WattleaseDiskStalled")
	DevicesDeparting = declare("devices_departing", Ticket,
		"devices take no writes, or draw more than they were granted. Those count at their highest settings, and the others are cut, "+
			"until their readings have obeyed for 10 s or you say `node off`; silence and restarts do not clear it",
		OverdrawsOverLimit)
	FloorsOverComingLimit = declare("floors_over_coming_limit", Ticket,
		"the floors would not fit a limit that is still to come, or the loads' fallbacks")
	LoadSilent = declare("load_silent", Ticket,
		"a meter's reading has run out, so its fallback counts, or it [fell too far](limits.md#other-loads) to be believed",
		CannotSave)
	ClocksDisagree = declare("clocks_disagree", Ticket,
		"a root's [clock](limits.md#clocks) is outvoted, or no majority agrees. Shown only while limits, loads or a ramp exist")
	NodeHeardUnknown = declare("node_heard_unknown", Ticket,
		"a machine runs that is said to be off, is not registered, or has another's name. Its floor is reserved until `node off`")
	NodeRemovedNotOff = declare("node_removed_not_off", Ticket,
		"a removed node's floor is still reserved, for want of `node off`")
	FloorsAssumed = declare("floors_assumed", Ticket,
		"nodes not heard since a recovery count at their highest setting")
	KeyRevoked = declare("key_revoked", Ticket,
		"a node's [key](security.md#changing-a-nodes-key) is revoked, or is replaced and no agent has the new one")
	HardwareMismatch = declare("hardware_mismatch", Ticket,
		"a device's range, timing or floor is not as registered, or its type has no [`boot`](cluster.md#node-types). The safer figure is used. One that cannot be served gets no lease")
	VersionMismatch = declare("version_mismatch", Ticket,
		"a manager or agent with this cluster's keys runs a version that cannot be understood. It is ignored")
	NeighbourTableSmall = declare("neighbour_table_small", Ticket,
		"the [neighbour table](deploying.md#kernel-settings) of a manager's machine, or the leading root's, is three quarters full or has overflowed")
	RootSlow = declare("root_slow", Ticket,
		"a root answers far later than the others or lately gave up the lead for that, or most managers wait 100 ms for the leader")
	ManagerSlow = declare("manager_slow", Ticket,
		"a manager answers late, loses messages, is short of CPU or misses nodes that another reaches, so others take its enclaves")
	NodesSilent = declare("nodes_silent", Ticket,
		"agents do not answer; `wattlease node list --state silent` names them").alertedBy("WattleaseNodesSilent")
	ChangeOverdue = declare("change_overdue", Ticket,
		"a change that is no cap and no limit is overdue",
		CannotSave, EnclavesUnserved, HoldOff, DevicesDeparting, FloorsAssumed, NodesSilent)
	SchedulerQuiet = declare("scheduler_quiet", Ticket,
		"a scheduler's token has reconciled jobs before, and none has for 2 minutes. Revoking that token ends the warning",
		CannotSave)
)
