// Package api defines what the roots' HTTP API takes and returns. It imports no
// server code, so any client can use it. Power is in whole watts, in fields whose
// names end in _w, and a set of nodes is a Slurm hostlist.
package api

import (
	"strings"
	"time"
)

// MaxBody bounds a request, in bytes. 100,000 names that share no prefix fit.
const MaxBody = 8 << 20

// HeaderDirect with any value asks a root that does not lead to answer
// CodeNotLeader instead of passing the request to the leader.
const HeaderDirect = "Wattlease-Direct"

// HeaderRecoveryKey shows that the caller can read the roots' keys. It counts only until a recovery's tokens are confirmed.
const HeaderRecoveryKey = "Wattlease-Recovery-Key"

// HeaderWaited gives the milliseconds for which a client has been trying a call. A job's notice is
// dated that much earlier, up to MaxWaited, so that an election does not shift the job's energy.
// A request to switch nodes off is refused if one of them was switched on in that time, however long it is.
const (
	HeaderWaited = "Wattlease-Waited-Ms"
	MaxWaited    = 30_000
)

// HeaderBegan gives the time of a call's first try, in Unix milliseconds on the client's clock. It puts
// a meter's readings in order, however long each was under way.
const HeaderBegan = "Wattlease-Began-Ms"

// These keep a change that the network has held up from being saved after its client has given up. Both are in Unix
// milliseconds. A try gets CodeLate if it is not in the log by HeaderDeadline, or does not arrive within MaxTransit of
// HeaderSent. The second also shows a client that its clock is wrong. It then counts its deadline from the Problem's NowMS, and
// leaves HeaderSent out. That deadline should be short, and grow with each such answer.
const (
	HeaderDeadline = "Wattlease-Deadline-Ms"
	HeaderSent     = "Wattlease-Sent-Ms"
	MaxTransit     = 500
)

// The roles of tokens.
const (
	RoleResearcher = "researcher" // reads of its own jobs, and nothing else
	RoleViewer     = "viewer"     // reads
	RoleScheduler  = "scheduler"  // job notices and nothing else
	RolePower      = "power"      // lists nodes, and says that they are off or on
	RoleMeter      = "meter"      // readings of other loads and nothing else
	RoleGrid       = "grid"       // adds named limits, and lists, changes and removes its own
	RoleOperator   = "operator"   // reads, job notices, cap, limits, loads, circuits, floors, nodes and enclaves
	RoleAdmin      = "admin"      // all that, and the feed, tokens, roots and backups
)

// The codes of problems.
const (
	CodeInvalid      = "invalid"      // the request makes no sense in any state
	CodeUnauthorized = "unauthorized" // no token, or an unknown, revoked or expired one
	CodeForbidden    = "forbidden"    // the token's role may not do this
	CodeNotFound     = "not_found"
	CodeRefused      = "refused"      // it does not fit the cluster's state
	CodeRateLimited  = "rate_limited" // nothing was done; try again
	CodeLate         = "late"         // nothing was done; see HeaderDeadline
	CodeNotLeader    = "not_leader"   // nothing was done; try the leader
	CodeUnknown      = "unknown"      // a change may or may not be saved; repeat it with the same request_id
)

// Problem is the body of every answer that is not a success.
type Problem struct { //nolint:errname // the published schema's name for it
	Status     int    `json:"status" doc:"The HTTP status"`
	Code       string `json:"code" enum:"invalid,unauthorized,forbidden,not_found,refused,rate_limited,late,not_leader,unknown"`
	Message    string `json:"message" doc:"What went wrong and what to do next"`
	Cause      string `json:"cause,omitempty" enum:"invalid,not_found,under_floors,overlap,enclave_size,above_feed,still_heard,conflict,not_owner,not_now,upgrade_unfinished,session_over,session_recovered,session_rehearsed" doc:"Set when the cluster's state refused a change, or a session"`
	LowestCapW int64  `json:"lowest_cap_w,omitempty" doc:"With under_floors: the lowest cap that would fit"`

	Circuit      string `json:"circuit,omitempty" doc:"With under_floors, in place of lowest_cap_w: the circuit that the floors do not fit"`
	LowestLimitW int64  `json:"lowest_limit_w,omitempty" doc:"The lowest limit of that circuit that would fit"`

	SwitchOffCount int    `json:"switch_off_count,omitempty" doc:"With under_floors: how many nodes to switch off, for the cap or limit that was asked for to fit"`
	SwitchOff      string `json:"switch_off,omitempty" doc:"Such nodes, idle ones first, if the token may list nodes"`

	Heard      string `json:"heard,omitempty" doc:"With still_heard: some of the nodes whose agents were heard"`
	SwitchedOn string `json:"switched_on,omitempty" doc:"With conflict: the nodes that were switched on after the caller began to switch them off"`

	Revision uint64 `json:"revision,omitempty" doc:"Set when the refusal is saved, so that no other try with this request_id can succeed"`
	Roots    []Root `json:"roots,omitempty" doc:"With not_leader: the replicas, as this one sees them"`
	NowMS    int64  `json:"now_ms,omitempty" doc:"With late: the time by the roots' clocks, in Unix milliseconds"`
}

func (p *Problem) Error() string { return p.Message }

// GetStatus returns the HTTP status.
func (p *Problem) GetStatus() int { return p.Status }

// Health is what a root says of itself. It needs no token.
type Health struct {
	Root    int    `json:"root" doc:"This replica's number, from 1"`
	Ready   bool   `json:"ready" doc:"It has caught up, knows a leader, and it and a majority can write their disks"`
	Leading bool   `json:"leading"`
	Created bool   `json:"created" doc:"It holds a cluster that has been created or restored"`
	Copying bool   `json:"copying,omitempty" doc:"It has yet to copy some of the other roots' records of jobs. A follower calls itself recovering meanwhile"`
	Roots   []Root `json:"roots"`

	MayRestart bool `json:"may_restart" doc:"It is ready, and a majority would go on without it, so restarting it costs no lease"`
}

// The states of a root replica.
const (
	RootLeader       = "leader"
	RootFollower     = "follower"
	RootRecovering   = "recovering" // running, but not caught up
	RootMissing      = "missing"
	RootForeign      = "foreign"       // its disk holds another cluster
	RootOtherVersion = "other-version" // it runs a version that cannot read this root's log
)

// Root is one replica, as another sees it.
type Root struct {
	ID      int    `json:"id"`
	Address string `json:"address"`
	State   string `json:"state" enum:"leader,follower,recovering,missing,foreign,other-version"`
	Note    string `json:"note,omitempty" doc:"What keeps it from taking part, and what to do; a root knows this only of itself"`
	Version string `json:"version,omitempty" doc:"Of its program. The leader asks the others every 5 s"`
	Format  int    `json:"format,omitempty" doc:"The newest format of saved data that it knows, if it takes part. The cluster uses the lowest"`

	DiskStalled bool `json:"disk_stalled,omitempty" doc:"Its disk is full, or has been at one write for a second"`
	DiskLow     bool `json:"disk_low,omitempty" doc:"Its data directory's disk has under 2 GiB free, and under a quarter of its size"`
	Slow        bool `json:"slow,omitempty" doc:"It answers far later than the others, or lately gave up the lead because managers reached them better"`

	Added    bool   `json:"added,omitempty" doc:"It was added to the running cluster, so its address is fixed"`
	Change   string `json:"change,omitempty" enum:"joining,leaving" doc:"Set while it is being added or removed"`
	NonVoter bool   `json:"non_voter,omitempty" doc:"It is no part of any majority, as during most of such a change"`

	RecordsProblem string `json:"records_problem,omitempty" doc:"Why it cannot write its records of jobs"`
}

// Account is a token without its secret.
type Account struct {
	Name    string    `json:"name"`
	Role    string    `json:"role" enum:"researcher,viewer,scheduler,power,meter,grid,operator,admin"`
	Created time.Time `json:"created,omitzero" required:"false"`
	Expires time.Time `json:"expires,omitzero" required:"false" doc:"Absent if it never does"`
	InDoubt bool      `json:"in_doubt,omitempty" doc:"It does not work until an admin confirms the tokens after a recovery"`
}

// Shorten cuts a list that is longer than width bytes, and marks the cut.
func Shorten(list string, width int) string {
	if len(list) <= width {
		return list
	}
	return strings.ToValidUTF8(list[:width], "") + "..."
}
