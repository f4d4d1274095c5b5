package state

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
)

// NodeKey records that the key which `init` gave a node has been revoked or replaced, or that its node was removed. It outlives
// the node, or removing the name and adding it again would bring the old key back.
type NodeKey struct {
	Node string

	// Serial is the lowest that is valid. It is the revision that ended the keys before it, or else one more than
	// theirs. A count alone would not do: a restore can set it back, and the next rotation would issue a stolen key again.
	Serial uint64

	// Latest says that this cluster has ended the keys since its creation or its last recovery.
	// A higher serial is then one of an earlier cluster's, and has ended too.
	Latest bool `cbor:",omitempty"`

	Revoked bool `cbor:",omitempty"` // no key with that serial was handed out

	// Unknown says that the name was revoked after a recovery that knew no such node. It may be that of a lost circuit.
	Unknown bool `cbor:",omitempty" format:"5"`

	// OfCircuit says that a circuit has taken such a name. The record stays, in case a lost node had the name too, but it shows no node.
	OfCircuit bool `cbor:",omitempty" format:"5"`
}

// KeySerial returns the serial of a node's valid key. That of the key from `init` is 0.
func (s *State) KeySerial(name string) uint64 { return s.keys[name].Serial }

// KeyIsUnused reports whether a node's key has ended, and no agent has been heard under a newer one.
func (s *State) KeyIsUnused(name string) bool { return s.unusedKeys[name] }

// UnusedKeys returns, in no fixed order, the records of the nodes that have not been heard under their valid key.
func (s *State) UnusedKeys() []NodeKey {
	var unused []NodeKey
	for name := range s.unusedKeys {
		if s.registered(name) != nil {
			unused = append(unused, s.keys[name])
		}
	}
	return unused
}

// planEndKeys ends the keys of some nodes. The names may be those of removed or unknown machines too.
// Any other name is taken for a slip, except while lost revocations are being repeated: the name may have been lost with them.
func (s *State) planEndKeys(names []string, r *Request) (func(), *Refusal) {
	var members []*Node
	kind, unknown := r.Kind, map[string]bool{}
	for _, name := range names {
		isNew := !r.WereRemoved && !s.knowsKeyOf(name)
		if isNew && (kind != RevokeKeys || !s.Doubts.Has(DoubtKeys)) {
			return nil, unknownName(name)
		}
		if kind == RotateKey && s.awaitsCircuit(name) {
			return nil, refuse(NotFound, "no node is named %s, and its revocation waits for a circuit of that name; add the node or the circuit first", name)
		}
		if s.keys[name].Unknown || isNew && s.Format() >= Format5 {
			unknown[name] = kind == RevokeKeys
		}
		if n := s.nodes[name]; n != nil {
			members = append(members, n)
		}
	}
	return func() {
		for _, name := range names {
			s.endKey(NodeKey{Node: name, Revoked: kind == RevokeKeys, Unknown: unknown[name]})
		}
		s.await(kind, members)
	}, nil
}

// knowsKeyOf reports whether a machine has or may have had that name.
func (s *State) knowsKeyOf(name string) bool {
	key, hadKey := s.keys[name]
	return hadKey && !key.OfCircuit || s.registered(name) != nil || s.HasFloor(name)
}

func (s *State) endKey(key NodeKey) {
	key.Serial, key.Latest = max(s.Revision, s.KeySerial(key.Node)+1), true
	s.setKey(key)
	s.unusedKeys[key.Node] = true
}

// awaitsCircuit reports whether a name has been revoked that is still no node's and no circuit's.
func (s *State) awaitsCircuit(name string) bool {
	return s.keys[name].Unknown && s.registered(name) == nil && !s.HasFloor(name)
}

// unknownRevoked returns the names that have been revoked, and are still no node's and no circuit's, except those in a hostlist.
func (s *State) unknownRevoked(except string) ([]string, error) {
	unknown := map[string]bool{}
	for name := range s.keys {
		if s.awaitsCircuit(name) {
			unknown[name] = true
		}
	}
	var err error
	if except != "" {
		err = hostlist.Each(except, func(name []byte) { delete(unknown, string(name)) })
	}
	return slices.Sorted(maps.Keys(unknown)), err
}

// planConfirmTokens refuses while a revoked name may be a lost circuit's, whose nodes' keys would work again.
func (s *State) planConfirmTokens(r *Request) (func(), *Refusal) {
	if s.Format() < Format6 || !s.Doubts.Has(DoubtKeys) {
		return s.confirmTokens, nil
	}
	unknown, err := s.unknownRevoked(r.Nodes)
	if err != nil {
		return nil, refuse(Invalid, "%v", err)
	}
	if len(unknown) > 0 {
		return nil, refuse(Conflict, "no node or circuit is named %.200s, whose keys were revoked. Add a lost circuit again, so that its nodes lose their keys; "+
			"name a node that has left, or a slip, with --gone", hostlist.Compress(unknown))
	}
	return s.confirmTokens, nil
}

// UnfinishedRevocations returns the names in a request that have been revoked, and are still no node's and no circuit's.
func (s *State) UnfinishedRevocations(r *Request) (names []string) {
	note := func(name string) {
		if s.awaitsCircuit(name) {
			names = append(names, name)
		}
	}
	switch r.Kind {
	case RevokeKeys:
		_ = hostlist.Each(r.Nodes, func(name []byte) { note(string(name)) }) // Apply refuses a bad list
	case AddCircuit, ImportCircuits:
		for _, line := range r.circuitLines() {
			note(line.Name)
		}
	}
	return names
}

// finishRevocation ends the keys of a circuit whose name was revoked before the circuit was added again. Keys that were issued since stay.
func (s *State) finishRevocation(c *Circuit) {
	if !s.awaitsCircuit(c.Name) {
		return
	}
	revoked := s.keys[c.Name]
	revoked.Unknown, revoked.OfCircuit = false, true
	s.keys[c.Name] = revoked
	_ = hostlist.Each(c.Nodes, func(name []byte) { // the circuit was checked
		if key := s.keys[string(name)]; !key.Latest || key.Serial < revoked.Serial {
			s.endKey(NodeKey{Node: string(name), Revoked: true})
		}
	})
}

// rememberKey is called when a node is removed. Its key stays valid, so that its floor is reserved
// if it is powered again. An admin must be able to end that key before it is used.
func (s *State) rememberKey(name string) {
	key := s.keys[name]
	key.Node, key.Unknown, key.OfCircuit = name, false, false
	s.keys[name] = key
}

// WithoutKeys returns the names in a hostlist of which no key is known.
func (s *State) WithoutKeys(nodes string) map[string]bool {
	unknown := map[string]bool{}
	_ = hostlist.Each(nodes, func(text []byte) { // Apply refuses a bad list
		if name := string(text); !s.knowsKeyOf(name) {
			unknown[name] = true
		}
	})
	return unknown
}

// FindRemovals sets r.WereRemoved on the leader. The older formats kept no record of a removed node's key, so only
// the history knows such a name. Apply must not look there, as upgraded roots may hold different parts of it.
func (s *State) FindRemovals(r *Request) {
	if r.Kind != RevokeKeys {
		return
	}
	unknown := s.WithoutKeys(r.Nodes)
	for _, c := range s.History {
		whole := len(c.Request.Nodes) <= maxRecordedNodes
		if len(unknown) > 0 && c.Request.Kind == RemoveNodes && c.Result.Refusal == nil && whole {
			_ = hostlist.Each(c.Request.Nodes, func(name []byte) { delete(unknown, string(name)) }) // it was saved
			r.WereRemoved = len(unknown) == 0
		}
	}
}

// rotatedSerial returns the Serial of a request's result.
func (s *State) rotatedSerial(r *Request, result Result) uint64 {
	if r.Kind != RotateKey || result.Refusal != nil || s.KeySerial(r.Nodes) == result.Revision {
		return 0
	}
	return s.KeySerial(r.Nodes)
}

// setKey takes the node out of its enclave and back in, as a handover does. Its manager reports it
// released only once it has the new serial and the old key's lease is over, which is what "enforced" then means.
func (s *State) setKey(key NodeKey) {
	s.keys[key.Node] = key
	if n := s.nodes[key.Node]; n != nil {
		n.MoveSince = cmp.Or(n.MoveSince, s.Revision)
		s.leave(n)
		s.touch(n) // even if it was leaving already
	}
}

// HasEndedKey reports whether an announcement was signed with a key that has been revoked or replaced.
func (s *State) HasEndedKey(a *Announcement) bool {
	key := s.keys[a.Node]
	return a.Serial < key.Serial || a.Serial > key.Serial && key.Latest
}

// isNewsOfKey is for an announcement whose key has not ended.
func (s *State) isNewsOfKey(a *Announcement) bool {
	return a.Serial > s.KeySerial(a.Node) || s.unusedKeys[a.Node]
}

// hearKey believes a serial that is higher than any on record, since only a root can have made that key. Its rotation
// was lost with a restore. Were it refused, the floor of a machine that the backup lacks would never be reserved.
func (s *State) hearKey(a *Announcement) {
	if a.Serial > s.KeySerial(a.Node) {
		s.setKey(NodeKey{Node: a.Node, Serial: a.Serial})
	}
	delete(s.unusedKeys, a.Node)
}

// storedKey is a NodeKey in a snapshot.
type storedKey struct {
	NodeKey
	Unused bool `cbor:",omitempty"`
}

func (s *State) storeKeys() (stored []storedKey) {
	for _, name := range slices.Sorted(maps.Keys(s.keys)) {
		stored = append(stored, storedKey{s.keys[name], s.unusedKeys[name]})
	}
	return stored
}

func (s *State) restoreKeys(stored []storedKey) {
	for _, key := range stored {
		s.keys[key.Node] = key.NodeKey
		if key.Unused {
			s.unusedKeys[key.Node] = true
		}
	}
}
