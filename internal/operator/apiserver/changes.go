package apiserver

import (
	"cmp"
	"encoding/hex"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// registerChanges says how each body becomes a request. The schema has checked
// its enums and patterns.
func (s *server) registerChanges() {
	post(s, "/v1/cap", state.SetCap, "Set the cap", func(in *api.SetCap, r *state.Request) {
		r.Watts, r.Ramp = power.Watts(in.CapW), power.Rate(in.RampWPerMin)
	})
	s.registerSchedule()
	s.registerHalls()
	s.registerDevices()
	s.registerRuns()
	s.registerJobRanges()
	post(s, "/v1/feed", state.SetFeed, "Say what the building delivers, which no cap may pass", func(in *api.SetFeed, r *state.Request) {
		r.Watts = power.Watts(in.FeedW)
	})
	post(s, "/v1/floors", state.SetFloor, "Set the floor of some nodes", func(in *api.SetFloor, r *state.Request) {
		r.Nodes, r.Watts = in.Nodes, power.Watts(in.FloorW)
	})
	post(s, "/v1/nodes/add", state.AddNodes, "Register nodes", func(in *api.AddNodes, r *state.Request) {
		r.Nodes, r.To = in.Nodes, in.To
		fillHardware(in.HardwareChange, r)
	})
	post(s, "/v1/nodes/set", state.SetHardware, "Change the range, the device, the mode or the hold that is registered for nodes", func(in *api.SetNodes, r *state.Request) {
		r.Nodes = in.Nodes
		fillHardware(in.HardwareChange, r)
	})
	post(s, "/v1/nodes/off", state.NodesOff, "Say that nodes are powered down, which frees their floors", func(in *api.NodesOff, r *state.Request) {
		r.Nodes, r.Spare = in.Nodes, in.Spare
	})
	post(s, "/v1/nodes/on", state.NodesOn, "Reserve the floors of nodes that are off, before they are powered", func(in *api.NodesOn, r *state.Request) {
		r.Nodes = in.Nodes
	})
	post(s, "/v1/nodes/remove", state.RemoveNodes, "Give up nodes; each keeps its floor until it is off", func(in *api.RemoveNodes, r *state.Request) {
		r.Nodes = in.Nodes
	})
	post(s, "/v1/nodes/revoke-key", state.RevokeKeys, "End nodes' keys; each keeps its floor and gets no lease", func(in *api.RevokeKeys, r *state.Request) {
		r.Nodes = in.Nodes
	})
	post(s, "/v1/nodes/rotate-key", state.RotateKey, "End a node's key, and get a new one", func(in *api.RotateKey, r *state.Request) {
		r.Nodes = in.Node
	})
	move := func(in *api.Move, r *state.Request) { r.Nodes, r.To = in.Nodes, in.To }
	post(s, "/v1/nodes/move", state.MoveNodes, "Move nodes to an enclave, which may be new", move)
	post(s, "/v1/enclaves/create", state.CreateEnclave, "Move nodes to an enclave that must be new", move)
	post(s, "/v1/enclaves/split", state.SplitEnclave, "Move half of an enclave to a new one", func(in *api.SplitEnclave, r *state.Request) {
		r.Name, r.To = in.Enclave, in.To
	})
	post(s, "/v1/enclaves/merge", state.MergeEnclaves, "Move whole enclaves into another", func(in *api.MergeEnclaves, r *state.Request) {
		r.Names, r.To = in.Enclaves, in.To
	})
	post(s, "/v1/enclaves/end", state.EndEnclave, "Spread an enclave over the others", func(in *api.EndEnclave, r *state.Request) {
		r.Name = in.Enclave
	})
	post(s, "/v1/circuits/add", state.AddCircuit, "Give some nodes a limit of their own", func(in *api.AddCircuit, r *state.Request) {
		r.Name, r.Nodes, r.Watts = in.Name, in.Nodes, power.Watts(in.LimitW)
	})
	post(s, "/v1/circuits/set", state.SetLimit, "Set a circuit's limit", func(in *api.SetLimit, r *state.Request) {
		r.Name, r.Watts = in.Name, power.Watts(in.LimitW)
	})
	post(s, "/v1/circuits/remove", state.RemoveCircuit, "End a circuit; those inside it stay", func(in *api.RemoveCircuit, r *state.Request) {
		r.Name = in.Name
	})
	post(s, "/v1/circuits/import", state.ImportCircuits, "Add and change many circuits as one change", func(in *api.ImportCircuits, r *state.Request) {
		r.Prune = in.Prune
		for _, c := range in.Circuits {
			r.Circuits = append(r.Circuits, state.ListedCircuit{Name: c.Name, Nodes: c.Nodes, Limit: power.Watts(c.LimitW)})
		}
	})
	post(s, "/v1/circuits/confirm", state.ConfirmCircuits, "Say that the circuits are right after a recovery", func(*api.ConfirmCircuits, *state.Request) {})
	post(s, "/v1/jobs/start", state.StartJob, "Announce a job's start", func(in *api.StartJob, r *state.Request) {
		r.Name, r.Title, r.Nodes, r.Priority = in.ID, in.Name, in.Nodes, priority(in.Priority)
		r.Owner, r.Resize = owner(in.JobOwner), in.Resize
		r.AddRange(in.ID, in.Range())
		r.AddShares(in.ID, shares(in.Shares))
	})
	post(s, "/v1/jobs/end", state.EndJob, "Announce a job's end", func(in *api.EndJob, r *state.Request) {
		r.Name = in.ID
	})
	post(s, "/v1/jobs/clear", state.ClearJob, "Clear away a job that is long over", func(in *api.ClearJob, r *state.Request) {
		r.Name = in.ID
	})
	post(s, "/v1/jobs/reconcile", state.ReconcileJobs, "Replace the list of running jobs", func(in *api.ReconcileJobs, r *state.Request) {
		r.AsOf, r.Notes = in.AsOf, listNotes(in, r.At)
		for _, jobs := range [][]api.JobNotice{in.Jobs, in.Suspended, in.Held} {
			r.Jobs = slices.Grow(r.Jobs, len(jobs))
			for _, j := range jobs {
				r.Jobs = append(r.Jobs, listedJob(j))
				r.AddRange(j.ID, j.Range())
				r.AddShares(j.ID, shares(j.Shares))
			}
		}
	})
	post(s, "/v1/jobs/priority", state.SetJobPriority, "Give a running job a priority that lasts", func(in *api.SetJobPriority, r *state.Request) {
		r.Name, r.Priority = in.ID, priority(in.Priority)
	})
	post(s, createTokenPath, state.AddToken, "Make an account", func(in *api.CreateToken, r *state.Request) {
		r.Account = &state.Account{Name: in.Name, Role: in.Role, At: r.At}
		if !in.Expires.IsZero() {
			r.Account.Expires = max(in.Expires.UnixMilli(), 1) // since 0 would mean never
		}
		_, _ = hex.Decode(r.Account.Hash[:], []byte(in.SHA256))
	})
	post(s, "/v1/tokens/confirm", state.ConfirmTokens, "Say that the tokens and nodes' keys are right after a recovery", func(in *api.ConfirmTokens, r *state.Request) {
		r.Nodes = in.Gone
	})
	post(s, "/v1/tokens/revoke", state.RevokeToken, "End an account", func(in *api.RevokeToken, r *state.Request) {
		r.Name = in.Name
	})
}

func fillHardware(in api.HardwareChange, r *state.Request) {
	r.Min, r.Max = power.Watts(in.MinW), power.Watts(in.MaxW)
	r.Mode = string(in.Mode)
	r.Hold = datasheet.HoldSpec{ReclaimAfter: string(in.ReclaimAfter), WhenCutOff: string(in.WhenCutOff)}
	if in.Device != "" {
		device, _ := datasheet.Parse(string(in.Device)) // or the body would not have decoded
		r.Device = &device
	}
}

func listNotes(in *api.ReconcileJobs, at int64) state.ListNotes {
	notes := state.ListNotes{Suspended: len(in.Suspended), Held: len(in.Held), Elsewhere: in.Elsewhere, Turn: in.TurnMS, Requeued: requeues(in.Requeued, at)}
	if len(in.Ended) > 0 {
		notes.Ended = make(map[string]int64, len(in.Ended))
	}
	for _, j := range in.Ended {
		if notes.Ended[j.ID] = at - j.AgoMS; j.Held {
			notes.EndedHeld = append(notes.EndedHeld, j.ID)
		}
	}
	if count := len(in.Ran) + len(in.Started); count > 0 {
		notes.Ran, notes.Began, notes.Switched = make(map[string]int64, len(in.Ran)), make(map[string]int64, count), map[string]int64{}
	}
	for _, j := range in.Started {
		notes.Began[j.ID] = at - j.AgoMS
	}
	for _, j := range in.Ran {
		if notes.Ran[j.ID] = j.MS; j.AgeMS != 0 {
			notes.Began[j.ID] = at - j.AgeMS
		}
		if j.SwitchedAgoMS != 0 {
			notes.Switched[j.ID] = at - j.SwitchedAgoMS
		}
	}
	return notes
}

func owner(in api.JobOwner) state.Owner {
	return state.Owner{User: in.User, Account: in.Account, QOS: in.QOS, Partition: in.Partition}
}

func priority(name string) power.Priority {
	p, _ := power.ParsePriority(cmp.Or(name, power.Normal.String()))
	return p
}
