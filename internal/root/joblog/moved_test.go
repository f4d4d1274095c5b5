package joblog

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/root/billing"
)

func TestAJobCountsOnceInEachOfItsPartitions(t *testing.T) {
	var records []billing.Record
	for i, partition := range []string{"batch", "urgent", "batch", "urgent", "debug"} {
		r := numbered(ended("7", Day(100+i), "ana", 1), uint64(1+i), 0)
		r.Started, r.Repeat, r.Owner.Partition = r.Ended-1, i > 0, partition
		records = append(records, r)
	}
	rapid.Check(t, func(r *rapid.T) {
		k, a := newKeeper(t)
		defer k.Close()
		must(a.save(news{records: rapid.Permutation(records).Draw(r, "records")}, 0))
		var usage Usage
		must(0, a.view(func(c *contents) { usage = c.usage(ByPartition, 100, 110) }))
		for _, name := range []string{"batch", "urgent", "debug"} {
			if usage.Names[name].Runs-usage.Repeats[name] != 1 {
				r.Fatalf("%s does not have one job in %+v", name, usage)
			}
		}
	})
}

func TestARecordIsFoundByTheDayOfItsFirstEnd(t *testing.T) {
	k, a := newKeeper(t)
	first := numbered(ended("7", 101, "ana", 1), 1, 0)
	earlier := numbered(ended("7", 100, "ana", 1), 2, 1)
	earlier.FirstEnded = first.Ended
	for i, r := range []billing.Record{first, earlier, numbered(first, 3, 1)} {
		must(a.save(news{records: []billing.Record{r}}, 0))
		if moved := must(k.Extent()).Moved; len(moved) != i%2 {
			t.Errorf("after record %d, these have moved: %+v", r.Number, moved)
		}
	}
}

func TestASearchFindsARecordThatGoesToADayWhichItHasRead(t *testing.T) {
	k, a := newKeeper(t)
	first, later := numbered(ended("7", 100, "ana", 1), 2, 0), numbered(ended("7", 101, "ana", 1), 3, 2)
	later.FirstEnded = first.Ended
	must(a.save(news{records: []billing.Record{numbered(ended("8", 101, "ana", 1), 1, 0), first}}, 0))
	correct := sync.OnceFunc(func() { must(a.save(news{records: []billing.Record{later}}, 0)) })
	var found []billing.Record
	must(0, k.Search(func(extent Extent, sift Sift) error {
		found = nil
		for _, day := range slices.Backward(extent.Days) {
			err := sift(day, Sieve{}, func(r *billing.Record) {
				if r.ID == "7" {
					found = append(found, *r)
				}
			})
			if err != nil {
				return err
			}
			correct()
		}
		return nil
	}))
	if len(found) != 1 || found[0].Number != later.Number {
		t.Errorf("it found %+v", found)
	}
}

func TestASearchReadsOnlyTheRecordsThatItStillNeedsAndThoseOfTheLastRelease(t *testing.T) {
	k, a := newKeeper(t)
	var records []billing.Record
	for i := range 4 * firstRound {
		r := numbered(ended(fmt.Sprint(i), 100, "ana", 1), uint64(1+i), 0)
		r.Ended += int64(i)
		records = append(records, r)
	}
	must(a.save(news{records: records}, 0))
	must(0, a.update(func(c *change) { c.ended.put(endedKey(&records[0]), nil) }))
	newest, read := records[len(records)-10].Ended, map[string]bool{}
	sieve := Sieve{MayPlace: func(l billing.Listing) bool { return len(read) == 0 && l.Ended <= newest }}
	must(0, k.Search(func(_ Extent, sift Sift) error {
		return sift(100, sieve, func(r *billing.Record) { read[r.ID] = true })
	}))
	if len(read) > 2*firstRound || !read["0"] || !read[records[len(records)-10].ID] || read[records[len(records)-9].ID] {
		t.Errorf("it read %d records", len(read))
	}
}
