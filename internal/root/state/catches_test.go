package state

import "testing"

func TestACatchEndsOnlyWithWordOfItsRepairOrWithItsLine(t *testing.T) {
	a, _ := newWired(t)
	row := rackLine
	row.Circuit = "row"
	tell := func(lines []CircuitLoad, news ...Catch) []Catch {
		r := tableAt(0, 0, lines...)
		r.Catches = news
		a.ask(r, "")
		l, _ := a.Schedule.Load(r.Name)
		return l.Catches
	}
	both := []CircuitLoad{rackLine, row}
	tell(both, Catch{Circuit: "row", Meter: 900, Nodes: 1000}, Catch{Circuit: "rack", Meter: 90, Nodes: 100}, Catch{Circuit: "unlisted"})
	kept := tell(both)
	if len(kept) != 2 || kept[0].Meter != 90 || kept[0].Revision == 0 {
		t.Fatalf("after a reading with no news: %+v", kept)
	}
	got := tell(both, Catch{Circuit: "rack", Mended: true, Revision: kept[0].Revision - 1}, Catch{Circuit: "row", Mended: true, Revision: kept[1].Revision})
	if got[0].Mended || !got[1].Mended || kept[1].Mended {
		t.Errorf("after word of an earlier catch's repair, and of the other's: %+v", got)
	}
	if got := tell(both[1:]); len(got) != 1 || got[0].Circuit != "row" {
		t.Errorf("without the rack's line: %+v", got)
	}
}
