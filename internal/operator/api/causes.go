package api

// Cause explains one code of a Limit or a Hold.
type Cause struct{ Code, Meaning string }

// Causes has all that can keep watts from a node. `go generate ./internal/operator/apiserver` copies it to the manual.
var Causes = []Cause{
	{"none", "No limit is seen. `uncertain` is set if the sensor could have missed short peaks"},
	{"cap", "The cap cannot feed every job"},
	{"limit", "A named limit under the cap cannot feed every job"},
	{"site", "This hall has used up its base and its loan"},
	{"ramp", "The draw may rise only at the rate of `ramp set`"},
	{"circuit", "A circuit's limit is tighter than the cap"},
	{"floors", "The floors take the whole ceiling, so no priority would help"},
	{"hardware", "The node is at its highest setting, which `node set --max` may have lowered"},
	{"job_max", "The node is at the maximum of a job on it"},
	{"minimums", "Other jobs' minimums take all the spare watts"},
	{"under_minimum", "Too few watts are left for this job's own minimum"},
	{"catching_up", "Its demand has just risen, and the watts are on their way"},
	{"departing", "Its device does not follow its grants"},
	{"simulated", "Beside real nodes, its agent simulates only because it has no mode"},
	{"probation", "Its device is quarantined"},
	{"testing", "This load is testing its device, for a few readings"},
	{"silent", "It is at its floor, because its agent does not answer"},
	{"held", "It is silent, and may not have fallen"},
	{"key", "Its key was revoked or replaced, and no agent has a new one"},
	{"off", "An operator has said that it is powered down"},
	{"unregistered", "It was removed, or never added"},
	{"no_manager", "It is at its floor, because no manager answers for its enclave"},
	{"moving", "It is at its floor, while it moves to another enclave"},
	{"hold_off", "It is at its floor after a recovery"},
	{"stalled", "It is at its floor, because a limit is due and the roots cannot write their log"},
	{"no_lease", "Its lease had run out. This is given only for the past"},
}
