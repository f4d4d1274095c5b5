package thrift

import (
	"fmt"
	"os"
	"strconv"
	"sync"

	"wattlease/internal/base/clock"
)

var xs sync.Map

func X(name string, def float32) float32 {
	v, ok := xs.Load(name)
	if !ok {
		v = def
		if f, err := strconv.ParseFloat(os.Getenv("X_"+name), 32); err == nil {
			v = float32(f)
		}
		xs.Store(name, v)
	}
	return v.(float32)
}

var tracing = os.Getenv("TR") != ""

func (j *job) trace(now clock.Time, v *view, e *Enclave) {
	if !tracing {
		return
	}
	var set, share, credit float32
	lo, hi, k := float32(1), float32(0), float32(len(j.members))
	for _, n := range j.members {
		s := n.part(n.Setting)
		set, share, credit, lo, hi = set+s/k, share+n.part(n.Share)/k, credit+n.Budget.credit(now)/k, min(lo, s), max(hi, s)
	}
	d := &j.demand
	fmt.Printf("T %6.1f k%04x n%d/%.0f p%d b%d | draw %.2f bound %.2f held %.2f low %.2f sc %.3f | high %.2f known %.2f want %.2f share %.2f set %.2f [%.2f %.2f] cr %.1f | lvl %.2f sh %.1f st %.2f keep %.2f %s\n",
		float64(now%1e12)/1e9, j.key&0xffff, len(j.members), v.nodes, j.priority, j.beats, v.draw, v.bound, v.held, v.lowest, j.scatter, d.high, d.known, j.want, share, set, lo, hi, credit, e.machine.Level, e.shortage, j.stage.most, j.members[0].Keeps, j.members[0].id)
}

var Tracing = tracing
var x_leastMargin = X("leastMargin", leastMargin)
var x_raiseCost = X("raiseCost", raiseCost)
var x_raiseDear = X("raiseDear", raiseDear)
var x_cutCost = X("cutCost", cutCost)
var x_cutDear = X("cutDear", cutDear)
var x_boldness = X("boldness", boldness)
var x_poorDoubt = X("poorDoubt", poorDoubt)
var x_smallGuess = X("smallGuess", smallGuess)
var x_prior = X("prior", prior)
var x_aboveEqual = X("aboveEqual", aboveEqual)
var x_keepPerTurnover = X("keepPerTurnover", keepPerTurnover)
var x_mostKept = X("mostKept", mostKept)
var x_lowStock = X("lowStock", lowStock)
var x_idleStock = X("idleStock", idleStock)
var x_knownFrom = X("knownFrom", knownFrom)
var x_knownDrop = X("knownDrop", knownDrop)
var x_risenShort = X("risenShort", risenShort)
var x_evening = X("evening", evening)
var x_unevenWorth = X("unevenWorth", unevenWorth)
var x_freshDoubt = X("freshDoubt", freshDoubt)
var x_lastPiece = X("lastPiece", lastPiece)
var x_leastPiece = X("leastPiece", leastPiece)
var x_blindWant = X("blindWant", blindWant)
var x_stageStep = X("stageStep", stageStep)
var x_fade = X("fade", fade)
var x_highFall = X("highFall", highFall)
var x_knownDoubt = X("knownDoubt", knownDoubt)
var x_unknownWidth = X("unknownWidth", unknownWidth)
var x_alone = X("alone", alone)
var x_seldomFrom = X("seldomFrom", seldomFrom)
var x_lastCut = X("lastCut", lastCut)
var x_spareWorth = X("spareWorth", spareWorth)
var x_inherits = X("inherits", inherits)
var x_ownPoverty = X("ownPoverty", ownPoverty)
var x_lastingRise = int(X("lastingRise", lastingRise))
var x_lastingFall = int(X("lastingFall", lastingFall))
var x_reserveBeats = int(X("reserveBeats", reserveBeats))
var x_idleBeats = int(X("idleBeats", idleBeats))
