package state

import (
	"slices"
	"strings"
)

// A person who has signed in holds a session. The roots sign it and store nothing of it, so the state
// knows only of the sessions that were ended before their expiry.

const (
	// PersonPrefix begins the name of every actor who has a session. No token's name has a colon.
	PersonPrefix = "user:"
	// Everybody stands for all of them.
	Everybody = PersonPrefix + "*"

	// maxEndings bounds the list of endings. A person with up to fewEndings never gives way for the others.
	maxEndings, fewEndings = 2000, 16
)

// Ending ends some of the sessions that began before a revision.
type Ending struct {
	Name   string // whose, or Everybody
	Token  uint64 `cbor:",omitempty"` // the Fingerprint of the only one, or 0 for all
	Before uint64
}

// Endings are the oldest first. The list is replaced whole, so a reader may keep it.
type Endings []Ending

// IsPerson reports whether an actor has a session, and not a token.
func IsPerson(actor string) bool { return strings.HasPrefix(actor, PersonPrefix) }

// Have reports whether a session that began at some revision has been ended.
func (list Endings) Have(name string, token, began uint64) bool {
	return slices.ContainsFunc(list, func(e Ending) bool { return began < e.Before && e.concerns(name, token) })
}

func (e Ending) concerns(name string, token uint64) bool {
	return (e.Token == 0 || e.Token == token) && (e.Name == Everybody || e.Name == name)
}

// with adds an ending. To make room, it widens an old one until that covers others, since dropping one would bring a session back.
// That also ends the sessions from before it, so it takes the oldest endings of the person who has most.
func (list Endings) with(e Ending, format Format) Endings {
	list = append(slices.Clone(list), e).withoutCoveredBy(e)
	if format < Format7 {
		list = list.joiningOldest(e.Name)
	} else if len(list) > maxEndings {
		list = list.joiningOldest(list.mostNamed())
	}
	if len(list) > maxEndings {
		list = list.widening(list[1], Everybody)
	}
	return list
}

// joiningOldest joins a person's two oldest endings, unless there are few.
func (list Endings) joiningOldest(name string) Endings {
	own := slices.DeleteFunc(slices.Clone(list), func(other Ending) bool { return other.Name != name })
	if len(own) <= fewEndings {
		return list
	}
	return list.widening(own[1], name)
}

func (list Endings) mostNamed() (name string) {
	counts := map[string]int{}
	for _, e := range list {
		if counts[e.Name]++; counts[e.Name] > counts[name] {
			name = e.Name
		}
	}
	return name
}

func (list Endings) widening(e Ending, name string) Endings {
	wide := Ending{Name: name, Before: e.Before}
	list[slices.Index(list, e)] = wide
	return list.withoutCoveredBy(wide)
}

func (list Endings) withoutCoveredBy(e Ending) Endings {
	return slices.DeleteFunc(list, func(old Ending) bool { return old.Before < e.Before && e.concerns(old.Name, old.Token) })
}

// planEndSessions takes a token of 0 for all of the name's.
func (s *State) planEndSessions(name string, token uint64) (func(), *Refusal) {
	if !IsPerson(name) || name == PersonPrefix {
		return nil, refuse(Invalid, "%q is nobody who can sign in; only an admin can end a token, with `wattlease token revoke`", name)
	}
	return func() { s.Endings = s.Endings.with(Ending{Name: name, Token: token, Before: s.Revision}, s.Format()) }, nil
}
