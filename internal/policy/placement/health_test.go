package placement

import "testing"

func TestAFullManagerIsNotPreferredToThoseThatWereLatelyUnwell(t *testing.T) {
	relapsed := &manager{up: true, load: 1000, health: health{probation: 2 * minProbation}}
	sound := &manager{up: true, load: 2000, health: health{probation: minProbation}}
	ms := managers{list: []*manager{relapsed, sound}, meanLoad: 1000}
	if ms.candidates(nil)[0] != sound {
		t.Error("a sound manager with twice its part comes second")
	}
	if sound.load++; ms.candidates(nil)[0] != relapsed {
		t.Error("one with more comes first")
	}
}
