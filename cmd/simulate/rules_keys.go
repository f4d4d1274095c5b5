package main

// keyRules keep a node's revoked or replaced key from having any effect.
var keyRules = []rule{
	{"a manager hears only the key that the roster names", "manager/member.go", " && r.Serial == n.Serial", ""},
	{"a node whose key has changed counts as silent", "manager/roster.go", " || m.Serial != n.Serial", ""},
	{"a root does not hear an ended key", "root/announce.go", "r.state.HasEndedKey(&a)", "false"},
	{"the log takes no announcement under an ended key", "root/state/announcements.go", "if s.HasEndedKey(a) {", "if false {"},
	{"a key has ended only once its lease has", "root/state/keys.go", "n.MoveSince = cmp.Or(n.MoveSince, s.Revision)", "_ = cmp.Or(0)"},
	{"the manager of a leaving node learns of its key's end", "root/state/keys.go", "s.touch(n)", ""},
	{"a key that is newer than the record ends those before it", "root/state/keys.go", "s.setKey(NodeKey{Node: a.Node, Serial: a.Serial})", ""},
	{"a probe is signed with the valid key", "root/probes.go", ", Serial: s.KeySerial(name)", ""},
	{"an ended key outlives a restore", "root/state/snapshot.go", "s.restoreKeys(img.Keys)", ""},
}
