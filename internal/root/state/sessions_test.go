package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAChangeThatFollowsTheEndOfItsSessionInTheLogIsDenied(t *testing.T) {
	a := newAsked(t)
	by := func(kind Kind, name string, token, began uint64) Request {
		return Request{Kind: kind, Watts: a.Cap - 1, Actor: PersonPrefix + name, Token: token, Began: began}
	}
	first := a.Revision
	a.ask(by(SetCap, "ana", 1, first), "")
	recorded := len(a.History)
	if a.ask(by(SignOut, "ana", 1, first), ""); len(a.History) != recorded {
		t.Error("a sign-out takes room in the history")
	}
	a.ask(by(SetCap, "ana", 1, first), Denied)
	a.ask(by(SetCap, "ana", 3, first), "")

	second := a.ask(Request{Kind: RevokeToken, Name: "user:ana"}, "")
	a.ask(by(SetCap, "ana", 3, first), Denied)
	a.ask(by(SetCap, "ana", 5, second), "")
	a.ask(by(SetCap, "ben", 7, first), "")

	a.ask(Request{Kind: RevokeToken, Name: Everybody}, "")
	a.ask(by(SetCap, "ana", 5, second), Denied)
	a.ask(by(SetCap, "ben", 7, first), Denied)
	a.ask(Request{Kind: SignOut, Actor: "slurm"}, Invalid)
}

func TestNoEndedSessionComesBackWhenTheListIsFull(t *testing.T) {
	for _, format := range []Format{Format6, Newest} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { fillEndings(t, format) })
	}
}

func fillEndings(t *testing.T, format Format) {
	random := rand.New(rand.NewPCG(1, 2))
	var list, all Endings
	for revision := uint64(1); revision <= 3*maxEndings; revision++ {
		e := Ending{Name: fmt.Sprint(PersonPrefix, random.IntN(1+random.IntN(3)*maxEndings)), Token: uint64(random.IntN(50)), Before: revision}
		kept := slices.Clone(list)
		earlier := list
		if list, all = list.with(e, format), append(all, e); len(list) > maxEndings || !slices.Equal(earlier, kept) {
			t.Fatalf("the list has %d endings, or a reader's copy has changed", len(list))
		}
	}
	for _, e := range all {
		if !list.Have(e.Name, e.Token, e.Before-1) {
			t.Fatalf("%+v is forgotten", e)
		}
	}
	if list.Have("user:other", 1, 2*maxEndings) {
		t.Error("a recent session was ended to make room")
	}
}

func TestOnePersonsSignOutsEndNobodyElsesSession(t *testing.T) {
	var list Endings
	for revision := uint64(1); revision <= 2*maxEndings; revision++ {
		list = list.with(Ending{Name: "user:ana", Token: revision, Before: revision}, Newest)
		if revision == maxEndings && list.Have("user:ana", 0, 0) {
			t.Error("her other session was ended, though there was room")
		}
	}
	if len(list) > maxEndings || list.Have("user:ben", 1, 0) {
		t.Errorf("the list is %+v", list)
	}
}
