package api

// Hall is one of a site's halls.
type Hall struct {
	Name  string `json:"name"`
	State string `json:"state" enum:"borrowing,alone,silent,joining,outside" doc:"A hall that is alone is heard by the site, but does not hear it. No cluster uses the base of one that is outside"`
	Usage
	Jobs      int    `json:"jobs"`
	BaseW     int64  `json:"base_w" doc:"What the hall is sure of, as last set"`
	MinimumW  int64  `json:"minimum_w,omitempty" doc:"What it gets before the jobs of other halls, as far as it wants that"`
	ReservedW int64  `json:"reserved_w" doc:"The highest base that it may still have, or its floors if those are more"`
	LoanW     int64  `json:"loan_w" doc:"What it is offered above its base"`
	HeldW     int64  `json:"held_w" doc:"The most that it may have above its base"`
	FloorsW   int64  `json:"floors_w" doc:"Its nodes' floors"`
	CeilingW  int64  `json:"ceiling_w" doc:"Its own; 0 while it is not heard"`
	Reclaim   string `json:"reclaim_after" doc:"For how much longer its loan stays held if it falls silent: a time, or never"`
}

// The states of a hall, at its site and in itself.
const (
	HallBorrowing = "borrowing"
	HallAlone     = "alone"
	HallSilent    = "silent"
	HallJoining   = "joining"
	HallLeaving   = "leaving"
	HallOutside   = "outside"
)

// Site is what a hall knows of its site.
type Site struct {
	Hall      string   `json:"hall" doc:"This cluster's name there"`
	Roots     []string `json:"roots"`
	State     string   `json:"state" enum:"borrowing,alone,joining,leaving"`
	BaseW     int64    `json:"base_w" doc:"0 until the site has named it"`
	LoanW     int64    `json:"loan_w"`
	Binds     bool     `json:"binds" doc:"The base and the loan leave less than the cluster's own ceiling"`
	SilenceMS int64    `json:"silence_ms" doc:"Since the leader last heard the site, or took office"`
}

// Ticket lets one cluster speak for one of a site's halls. It is a secret.
type Ticket struct {
	Hall   string   `json:"hall" minLength:"1" maxLength:"63"`
	Serial uint64   `json:"serial" minimum:"1"`
	Roots  []string `json:"roots" minItems:"1" maxItems:"16" doc:"The site's addresses"`
	Key    string   `json:"key" pattern:"^[0-9a-f]{64}$"`
	UsedBy uint32   `json:"used_by,omitempty" doc:"Stands for the cluster that has joined as this hall, if any has"`
	BaseW  int64    `json:"base_w,omitempty" minimum:"0" doc:"The hall's base when the ticket was printed. A cluster that is forced to leave before the site has answered goes by it"`

	Spare *SpareKey `json:"spare,omitempty" doc:"The hall changes to this if it or the site has new keys, which ends every earlier ticket"`
}

// SpareKey is a later key in a Ticket.
type SpareKey struct {
	Serial uint64 `json:"serial" minimum:"1"`
	Key    string `json:"key" pattern:"^[0-9a-f]{64}$"`
}

// SetBase adds a hall to a site, or changes its base.
type SetBase struct {
	Change
	Name  string `json:"name" maxLength:"256"`
	BaseW int64  `json:"base_w"`
}

// SetMinimum changes what a hall gets first while it hears its site.
type SetMinimum struct {
	Change
	Name     string `json:"name" maxLength:"256"`
	MinimumW int64  `json:"minimum_w" doc:"With its base; 0 for none"`
}

// RemoveHall frees a hall's base, and ends its ticket.
type RemoveHall struct {
	Change
	Name  string `json:"name" maxLength:"256"`
	Force bool   `json:"force,omitempty" doc:"The hall has not left, but draws nothing from the site's feed"`

	NoLoan bool `json:"no_loan,omitempty" doc:"With force, for a hall whose nodes all keep their settings: it has no power, or was forced to leave"`
}

// JoinSite makes a cluster a hall, or gives a hall its site's new addresses.
type JoinSite struct {
	Change
	Ticket Ticket `json:"ticket"`
}

// LeaveSite gives the loan back, and lowers the cluster's own cap to its base.
type LeaveSite struct {
	Change
	Force bool `json:"force,omitempty" doc:"Do not wait for the site to hear of it"`
}
