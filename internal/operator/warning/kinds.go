package warning

import "wattlease/internal/operator/api"

const page, ticket = api.SeverityPage, api.SeverityTicket

// These are all the warnings, the gravest first. After its severity and its meaning, each names the earlier warnings that it
// follows from or adds detail to. While one of those is raised, it is shown under that one and raises no alert of its own.
//
// `go generate ./internal/operator/apiserver` copies them to the manual. A new one that pages needs a rule in packaging/prometheus/alerts.yml.
var (
	// A breaker may trip.
	OverdrawsOverLimit = declare("overdraws_over_limit", page,
		"Uncapped machines or faulty devices may pass a limit, although the other nodes are at their floors")
	FloorsOverCap = declare("floors_over_cap", page,
		"The reserved floors pass the ceiling, so every node is at its floor")
	FloorsOverLimit = declare("floors_over_limit", page,
		"The reserved floors pass a circuit's limit, so its nodes are at their floors")
	HallUncounted = declare("hall_uncounted", page,
		"A cluster asks a site for watts as a hall that was removed, or is another cluster's")

	// Nodes are held at their floors, or a lowering does not take effect.
	LeasesStopped = declare("leases_stopped", page,
		"A limit or a fallback is due and the roots cannot save it, so nodes fall to their floors")
	NoManagers = declare("no_managers", page,
		"No manager answers, so nodes fall to their floors")
	CannotSave = declare("cannot_save", page,
		"Most roots cannot write their disks, so no change can be saved",
		LeasesStopped)
	EnclavesUnserved = declare("enclaves_unserved", page,
		"No manager answers for some enclaves",
		LeasesStopped, CannotSave)
	CapOverdue = declare("cap_overdue", page,
		"A cap is not enforced after 5 s and the longest settle, or 3 s more if it waits only for sensors",
		FloorsOverCap, LeasesStopped, NoManagers, CannotSave, EnclavesUnserved)
	LimitOverdue = declare("limit_overdue", page,
		"A named limit or a circuit's limit is overdue in the same way",
		OverdrawsOverLimit, FloorsOverLimit, LeasesStopped, NoManagers, CannotSave, EnclavesUnserved)

	// The roots were recovered, and all nodes are held at their floors.
	CapUnnamed = declare("cap_unnamed", page,
		"The roots were recovered, or created with no `--cap`, and nodes stay at their floors until you name the cap")
	TokensInDoubt = declare("tokens_in_doubt", page,
		"After a recovery, the tokens and keys wait for `confirm`, and only one token works",
		CapUnnamed)
	CircuitsInDoubt = declare("circuits_in_doubt", page,
		"After a recovery, the circuits wait for `confirm`",
		CapUnnamed, TokensInDoubt)
	LimitsInDoubt = declare("limits_in_doubt", page,
		"After a recovery, the limits and loads wait for `confirm`",
		CapUnnamed, TokensInDoubt, CircuitsInDoubt)
	DisksInDoubt = declare("disks_in_doubt", page,
		"The roots may have been rolled back, and lease nothing until the caches of managers and agents agree with them, or you say `confirm`",
		CapUnnamed, TokensInDoubt, CircuitsInDoubt, LimitsInDoubt)
	HoldOff = declare("hold_off", page,
		"After a recovery, nodes stay at their floors until no new agent has been heard for about 12 s",
		CapUnnamed, TokensInDoubt, CircuitsInDoubt, LimitsInDoubt)

	// One more failure may leave the roots without a leader.
	RootMissing = declare("root_missing", ticket,
		"A root is not heard")
	RootForeign = declare("root_foreign", ticket,
		"A root has another cluster's data")
	RootOtherVersion = declare("root_other_version", ticket,
		"A root runs a version that cannot read the data")
	RootDiskStalled = declare("root_disk_stalled", ticket,
		"A root cannot write its log",
		LeasesStopped, CannotSave)
	RootDiskLow = declare("root_disk_low", ticket,
		"A root's disk has under 2 GiB free, and under a quarter of its size")
	RootRecovering = declare("root_recovering", ticket,
		"A root is catching up, and does not count yet")
	RecordsUnwritten = declare("records_unwritten", ticket,
		"A root cannot write its records of jobs. While it leads, `usage` and `backup` fail",
		RootDiskStalled)
	BillsIncomplete = declare("bills_incomplete", ticket,
		"A bound has left bills incomplete within a day, or today's jobs have no room for their records")

	// This is not the real cluster.
	Rehearsal = declare("rehearsal", ticket,
		"These roots were restored with `--rehearse`, and reach no node")

	// Some watts go unused, or a limit is at risk later.
	HallCutOff = declare("hall_cut_off", ticket,
		"The site does not hear a hall",
		HoldOff)
	SiteUnheard = declare("site_unheard", ticket,
		"This hall does not hear its site")
	FloorsOverBase = declare("floors_over_base", ticket,
		"A hall's floors, or its loads, pass its base",
		HoldOff)
	SimulatedByDefault = declare("simulated_by_default", ticket,
		"Beside real nodes, an agent simulates only because it has no mode")
	DevicesDeparting = declare("devices_departing", ticket,
		"Devices take no writes, their guards hang, or they draw more than they were granted",
		OverdrawsOverLimit, SimulatedByDefault)
	DevicesOnTrial = declare("devices_on_trial", ticket,
		"Devices are quarantined, and their ranges stay reserved")
	SensorsFailed = declare("sensors_failed", ticket,
		"A real node's sensor gives no reading, or an impossible one")
	MinimumsUnmet = declare("minimums_unmet", ticket,
		"A limit, or another job's maximum, leaves jobs or halls under their minimums")
	FloorsOverComingLimit = declare("floors_over_coming_limit", ticket,
		"The floors would not fit a coming limit, or the loads' fallbacks")
	LoadSilent = declare("load_silent", ticket,
		"A load's reading has run out or is not believed, so its fallback counts",
		LeasesStopped, CannotSave)
	FeedLost = declare("feed_lost", ticket,
		"One of a circuit's two feeds is lost or cannot be read")
	ClocksDisagree = declare("clocks_disagree", ticket,
		"No majority of the roots' clocks agrees. Shown only while limits, loads or a ramp exist")
	RootClockWrong = declare("root_clock_wrong", ticket,
		"A root's clock is outvoted. Shown only while limits, loads or a ramp exist",
		ClocksDisagree)
	NodeTwins = declare("node_twins", ticket,
		"Two machines have been heard under one name")
	NodeHeardOff = declare("node_heard_off", ticket,
		"An agent was heard on a node that is off, so its floor is reserved")
	NodeHeardRemoved = declare("node_heard_removed", ticket,
		"An agent was heard on a removed node, so its floor is reserved")
	NodeHeardUnknown = declare("node_heard_unknown", ticket,
		"An agent was heard on an unregistered node, so its floor is reserved")
	HardwareRefused = declare("hardware_refused", ticket,
		"An agent describes hardware that makes no sense, and gets no lease")
	FloorsAssumed = declare("floors_assumed", ticket,
		"Nodes that have not been heard since a recovery count at the highest setting of any node",
		HoldOff)
	KeyRevoked = declare("key_revoked", ticket,
		"A node's key is revoked")
	KeyUnused = declare("key_unused", ticket,
		"No agent has been heard with a node's new key")
	VersionMismatch = declare("version_mismatch", ticket,
		"A manager, agent or hall runs a version that cannot be understood, and gets no lease")
	NeighbourTableSmall = declare("neighbour_table_small", ticket,
		"The neighbour table of a manager's or the leader's machine is three quarters full")
	SilentNodesHold = declare("silent_nodes_hold", ticket,
		"Watts stay reserved for silent nodes that may not have fallen",
		NoManagers, EnclavesUnserved)
	NodesSilent = declare("nodes_silent", ticket,
		"Agents do not answer",
		HardwareRefused, FloorsAssumed, KeyRevoked, KeyUnused)
	ChangeOverdue = declare("change_overdue", ticket,
		"A change other than a cap or a limit is overdue",
		FloorsOverCap, LeasesStopped, NoManagers, CannotSave, EnclavesUnserved, HoldOff, DevicesDeparting, DevicesOnTrial, FloorsAssumed, SilentNodesHold, NodesSilent)

	// Watts move late, or the records are out of date.
	ManagerMissesNodes = declare("manager_misses_nodes", ticket,
		"A manager cannot reach nodes that another can")
	ManagerSlow = declare("manager_slow", ticket,
		"A manager answers late or loses messages, so others take its enclaves")
	RootSlow = declare("root_slow", ticket,
		"A root answers late, so another leads")
	RootsDistant = declare("roots_distant", ticket,
		"Most managers wait 100 ms or more for the leader, so watts move late",
		ManagerSlow)
	LaterLimitBinds = declare("later_limit_binds", ticket,
		"A load or a hall's hold has taken room that a later limit was promised, so the enclaves or halls with holds are cut already")
	UpgradeUnfinished = declare("upgrade_unfinished", ticket,
		"A root, a manager or a hall has yet to be upgraded")
	SchedulerQuiet = declare("scheduler_quiet", ticket,
		"No list of jobs has come for 2 minutes. Revoking the scheduler's token ends the warning",
		LeasesStopped, CannotSave)
	HardwareMismatch = declare("hardware_mismatch", ticket,
		"An agent reports another range or timing than is registered. The safer figure is used")
	FloorFound = declare("floor_found", ticket,
		"A device has a higher floor than is registered, and that is reserved",
		HardwareMismatch)
	NodeRemovedNotOff = declare("node_removed_not_off", ticket,
		"A removed node's floor is reserved until `node off`")
	CapAboveHardware = declare("cap_above_hardware", ticket,
		"The cap is above what all nodes can draw")
)
