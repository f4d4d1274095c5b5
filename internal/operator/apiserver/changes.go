package apiserver

import (
	"cmp"
	"encoding/hex"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// registerChanges says how each body becomes a request. The schema has checked
// its enums and patterns.
func (s *server) registerChanges() {
	post(s, state.SetCap, capSetters, func(in *api.SetCap, r *state.Request) {
		r.Watts, r.Ramp = power.Watts(in.CapW), power.Rate(in.RampWPerMin)
	})
	s.registerSchedule()
	post(s, state.SetFeed, admins, func(in *api.SetFeed, r *state.Request) { r.Watts = power.Watts(in.FeedW) })
	post(s, state.SetFloor, operators, func(in *api.SetFloor, r *state.Request) { r.Nodes, r.Watts = in.Nodes, power.Watts(in.FloorW) })
	post(s, state.AddNodes, operators, func(in *api.AddNodes, r *state.Request) {
		r.Nodes, r.To = in.Nodes, in.To
		fillHardware(in.HardwareChange, r)
	})
	post(s, state.SetHardware, operators, func(in *api.SetNodes, r *state.Request) {
		r.Nodes = in.Nodes
		fillHardware(in.HardwareChange, r)
	})
	post(s, state.NodesOff, switchers, func(in *api.NodesOff, r *state.Request) { r.Nodes, r.Spare = in.Nodes, in.Spare })
	post(s, state.NodesOn, switchers, func(in *api.NodesOn, r *state.Request) { r.Nodes = in.Nodes })
	post(s, state.RemoveNodes, operators, func(in *api.RemoveNodes, r *state.Request) { r.Nodes = in.Nodes })
	post(s, state.ShadowNodes, admins, func(in *api.ShadowNodes, r *state.Request) { r.Nodes = in.Nodes })
	post(s, state.RevokeKeys, admins, func(in *api.RevokeKeys, r *state.Request) { r.Nodes = in.Nodes })
	post(s, state.RotateKey, admins, func(in *api.RotateKey, r *state.Request) { r.Nodes = in.Node })
	post(s, state.MoveNodes, operators, func(in *api.Move, r *state.Request) { r.Nodes, r.To = in.Nodes, in.To })
	post(s, state.CreateEnclave, operators, func(in *api.CreateEnclave, r *state.Request) { r.Nodes, r.To = in.Nodes, in.To })
	post(s, state.SplitEnclave, operators, func(in *api.SplitEnclave, r *state.Request) { r.Name, r.To = in.Enclave, in.To })
	post(s, state.MergeEnclaves, operators, func(in *api.MergeEnclaves, r *state.Request) { r.Names, r.To = in.Enclaves, in.To })
	post(s, state.EndEnclave, operators, func(in *api.EndEnclave, r *state.Request) { r.Name = in.Enclave })
	post(s, state.AddCircuit, operators, func(in *api.AddCircuit, r *state.Request) {
		r.Name, r.Nodes, r.Watts = in.Name, in.Nodes, power.Watts(in.LimitW)
	})
	post(s, state.SetLimit, capSetters, func(in *api.SetLimit, r *state.Request) { r.Name, r.Watts = in.Name, power.Watts(in.LimitW) })
	post(s, state.RemoveCircuit, operators, func(in *api.RemoveCircuit, r *state.Request) { r.Name = in.Name })
	post(s, state.ImportCircuits, operators, func(in *api.ImportCircuits, r *state.Request) {
		r.Prune = in.Prune
		for _, c := range in.Circuits {
			r.Circuits = append(r.Circuits, state.ListedCircuit{Name: c.Name, Nodes: c.Nodes, Limit: power.Watts(c.LimitW)})
		}
	})
	post(s, state.ConfirmCircuits, operators, func(*api.ConfirmCircuits, *state.Request) {})
	post(s, state.StartJob, notifiers, func(in *api.StartJob, r *state.Request) {
		r.Name, r.Title, r.Nodes, r.Priority = in.ID, in.Name, in.Nodes, priority(in.Priority)
		r.Owner, r.Cores, r.Numbers = owner(in.JobOwner), []uint32{in.Cores}, []uint32{in.Number}
	})
	post(s, state.EndJob, notifiers, func(in *api.EndJob, r *state.Request) { r.Name = in.ID })
	post(s, state.ReconcileJobs, notifiers, func(in *api.ReconcileJobs, r *state.Request) {
		r.AsOf = in.AsOf
		for _, j := range in.Jobs {
			r.Jobs = append(r.Jobs, state.ListedJob{Name: j.ID, Title: j.Name, Nodes: j.Nodes, Priority: priority(j.Priority), Owner: owner(j.JobOwner)})
			r.Cores, r.Numbers = append(r.Cores, j.Cores), append(r.Numbers, j.Number)
		}
	})
	post(s, state.SetJobPriority, operators, func(in *api.SetJobPriority, r *state.Request) { r.Name, r.Priority = in.ID, priority(in.Priority) })
	post(s, state.AddToken, admins, func(in *api.CreateToken, r *state.Request) {
		r.Account = &state.Account{Name: in.Name, Role: in.Role, At: r.At}
		if !in.Expires.IsZero() {
			r.Account.Expires = max(in.Expires.UnixMilli(), 1) // since 0 would mean never
		}
		_, _ = hex.Decode(r.Account.Hash[:], []byte(in.SHA256))
	})
	post(s, state.RevokeToken, admins, func(in *api.RevokeToken, r *state.Request) { r.Name = in.Name })
}

func fillHardware(in api.HardwareChange, r *state.Request) {
	r.Min, r.Max, r.Boot = power.Watts(in.MinW), power.Watts(in.MaxW), power.Watts(in.BootW)
	if in.Device != "" {
		device, _ := datasheet.Parse(string(in.Device)) // or the body would not have decoded
		r.Device = &device
	}
}

func owner(in api.JobOwner) state.Owner {
	return state.Owner{User: in.User, Account: in.Account, QOS: in.QOS, Partition: in.Partition}
}

func priority(name string) power.Priority {
	p, _ := power.ParsePriority(cmp.Or(name, power.Normal.String()))
	return p
}
