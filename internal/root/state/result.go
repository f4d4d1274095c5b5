package state

import (
	"fmt"

	"wattlease/internal/base/power"
)

// Result is a request's outcome.
type Result struct {
	Revision uint64
	Refusal  *Refusal `cbor:",omitempty"` // nil if the change is saved
	Serial   uint64   `cbor:",omitempty"` // of the key that RotateKey has made, if that is not Revision
	Arrived  int64    `cbor:",omitempty"` // as in its Request
}

// Refusal says why a request changed nothing.
type Refusal struct {
	Code      Code
	Message   string
	LowestCap power.Watts `cbor:",omitempty"` // with UnderFloors, if they do not fit the cap

	Circuit     string      `cbor:",omitempty"` // with UnderFloors, if they do not fit this one's limit
	LowestLimit power.Watts `cbor:",omitempty"`

	Heard      string `cbor:",omitempty"` // with StillHeard: a hostlist of some of those that were
	SwitchedOn string `cbor:",omitempty"` // with Conflict: a hostlist of the nodes that were switched on after a request to switch them off began
}

// Code is the stable name of a cause for refusal.
type Code string

// The causes for refusal.
const (
	Invalid     Code = "invalid"
	NotFound    Code = "not_found"
	UnderFloors Code = "under_floors"
	EnclaveSize Code = "enclave_size"
	Overlap     Code = "overlap"
	AboveFeed   Code = "above_feed"
	StillHeard  Code = "still_heard"
	Conflict    Code = "conflict"
	Denied      Code = "denied"
	NotOwner    Code = "not_owner"
	NotNow      Code = "not_now" // it does not fit the present roots, cap or draw

	UpgradeUnfinished Code = "upgrade_unfinished" // see CheckFormat
)

func refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, args...)}
}
