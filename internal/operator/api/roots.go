package api

// HeaderRoots has, in a request, the epoch and the index of the list of roots that the caller knows. The answer then has any later list there, as JSON.
const HeaderRoots = "Wattlease-Roots"

// The changes that a root can be in the middle of.
const (
	RootJoining = "joining"
	RootLeaving = "leaving"
)

// AddRoot invites a root to a running cluster.
type AddRoot struct {
	Change
	Address string `json:"address" minLength:"1" maxLength:"130" doc:"Its host, or host:port"`
}

// RemoveRoot takes a root out of a running cluster.
type RemoveRoot struct {
	Change
	ID int `json:"id"`
}
