package warning

import "wattlease/internal/operator/api"

const page, ticket = api.SeverityPage, api.SeverityTicket

// These are all the warnings, the gravest first. After its severity, each names the earlier warnings that it
// follows from or adds detail to. While one of those is raised, it is shown under that one and raises no alert of its own.
//
// A new warning needs a row in docs/monitoring.md. If it pages, it also needs a rule in packaging/prometheus/alerts.yml.
var (
	// A breaker may trip.
	OverdrawsOverLimit = declare("overdraws_over_limit", page)
	FloorsOverCap      = declare("floors_over_cap", page)
	FloorsOverLimit    = declare("floors_over_limit", page)
	HallUncounted      = declare("hall_uncounted", page)

	// Nodes are held at their floors, or a lowering does not take effect.
	LeasesStopped    = declare("leases_stopped", page)
	NoManagers       = declare("no_managers", page)
	CannotSave       = declare("cannot_save", page, LeasesStopped)
	EnclavesUnserved = declare("enclaves_unserved", page, LeasesStopped, CannotSave)
	CapOverdue       = declare("cap_overdue", page, FloorsOverCap, LeasesStopped, NoManagers, CannotSave, EnclavesUnserved)
	LimitOverdue     = declare("limit_overdue", page, OverdrawsOverLimit, FloorsOverLimit, LeasesStopped, NoManagers, CannotSave, EnclavesUnserved)

	// The roots were recovered, and all nodes are held at their floors.
	CapUnnamed      = declare("cap_unnamed", page)
	TokensInDoubt   = declare("tokens_in_doubt", page, CapUnnamed)
	CircuitsInDoubt = declare("circuits_in_doubt", page, CapUnnamed, TokensInDoubt)
	LimitsInDoubt   = declare("limits_in_doubt", page, CapUnnamed, TokensInDoubt, CircuitsInDoubt)
	HoldOff         = declare("hold_off", page, CapUnnamed, TokensInDoubt, CircuitsInDoubt, LimitsInDoubt)

	// One more failure may leave the roots without a leader.
	RootMissing      = declare("root_missing", ticket)
	RootForeign      = declare("root_foreign", ticket)
	RootOtherVersion = declare("root_other_version", ticket)
	RootDiskStalled  = declare("root_disk_stalled", ticket, LeasesStopped, CannotSave)
	RootDiskLow      = declare("root_disk_low", ticket)
	RootRecovering   = declare("root_recovering", ticket)
	RecordsUnwritten = declare("records_unwritten", ticket, RootDiskStalled)

	// This is not the real cluster.
	Rehearsal = declare("rehearsal", ticket)

	// Some watts go unused, or a limit is at risk later.
	HallCutOff            = declare("hall_cut_off", ticket, HoldOff)
	SiteUnheard           = declare("site_unheard", ticket)
	FloorsOverBase        = declare("floors_over_base", ticket, HoldOff)
	SimulatedByDefault    = declare("simulated_by_default", ticket)
	DevicesDeparting      = declare("devices_departing", ticket, OverdrawsOverLimit, SimulatedByDefault)
	DevicesOnTrial        = declare("devices_on_trial", ticket)
	SensorsFailed         = declare("sensors_failed", ticket)
	MinimumsUnmet         = declare("minimums_unmet", ticket)
	FloorsOverComingLimit = declare("floors_over_coming_limit", ticket)
	LoadSilent            = declare("load_silent", ticket, LeasesStopped, CannotSave)
	FeedLost              = declare("feed_lost", ticket)
	ClocksDisagree        = declare("clocks_disagree", ticket)
	RootClockWrong        = declare("root_clock_wrong", ticket, ClocksDisagree)
	NodeTwins             = declare("node_twins", ticket)
	NodeHeardOff          = declare("node_heard_off", ticket)
	NodeHeardRemoved      = declare("node_heard_removed", ticket)
	NodeHeardUnknown      = declare("node_heard_unknown", ticket)
	HardwareRefused       = declare("hardware_refused", ticket)
	FloorsAssumed         = declare("floors_assumed", ticket, HoldOff)
	KeyRevoked            = declare("key_revoked", ticket)
	KeyUnused             = declare("key_unused", ticket)
	VersionMismatch       = declare("version_mismatch", ticket)
	NeighbourTableSmall   = declare("neighbour_table_small", ticket)
	SilentNodesHold       = declare("silent_nodes_hold", ticket, NoManagers, EnclavesUnserved)
	NodesSilent           = declare("nodes_silent", ticket, HardwareRefused, FloorsAssumed, KeyRevoked, KeyUnused)
	ChangeOverdue         = declare("change_overdue", ticket,
		FloorsOverCap, LeasesStopped, NoManagers, CannotSave, EnclavesUnserved, HoldOff, DevicesDeparting, DevicesOnTrial, FloorsAssumed, SilentNodesHold, NodesSilent)

	// Watts move late, or the records are out of date.
	ManagerMissesNodes = declare("manager_misses_nodes", ticket)
	ManagerSlow        = declare("manager_slow", ticket)
	RootSlow           = declare("root_slow", ticket)
	RootsDistant       = declare("roots_distant", ticket, ManagerSlow)
	UpgradeUnfinished  = declare("upgrade_unfinished", ticket)
	SchedulerQuiet     = declare("scheduler_quiet", ticket, LeasesStopped, CannotSave)
	HardwareMismatch   = declare("hardware_mismatch", ticket)
	FloorFound         = declare("floor_found", ticket, HardwareMismatch)
	NodeRemovedNotOff  = declare("node_removed_not_off", ticket)
	CapAboveHardware   = declare("cap_above_hardware", ticket)
)
