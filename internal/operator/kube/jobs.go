package kube

import (
	"slices"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/types"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

const (
	// onTime is how soon after an event its notice must go out for the roots to need no date for it.
	onTime = time.Second

	// replayTime is how long a watch may take to deliver what it has missed.
	replayTime = 2 * time.Second

	// After an outage of the API server that has lasted for shortOutage, its pods' states may be stale for up to kubeletsLag.
	shortOutage, kubeletsLag = 5 * time.Second, time.Minute

	// Ended stints are kept for as long as the roots can correct a bill, unless there are too many.
	keepStints     = time.Hour
	mostKeptStints = 50_000
)

// stint is a time in which one pod held the same things for the same job.
type stint struct {
	use
	pod         types.UID // if it was seen to run
	from, until time.Time // until is zero while it lasts
	terminating bool
	doubt       doubt // or 0
}

// job has the stints of one id.
type job struct {
	running map[*stint]bool
	past    []*stint // in the order in which their ends were seen

	// wished is the range that all its pods together asked for at its last notice, before that yielded to any neighbour.
	// A change of the job itself brings another notice, so this need not be any newer.
	wished power.JobRange
}

// jobs is what has been seen of pods. It does no I/O, and is safe for concurrent use.
type jobs struct {
	mu      sync.Mutex
	classes scheduler.Classes
	byID    map[string]*job
	byPod   map[types.UID]*stint // of each listed pod that has started; nil once it has ended
	byNode  map[string][]*stint  // those that last
	past    []*stint             // of all jobs

	since     time.Time  // of the first list. Pods that were deleted before it are unknown, unless they are recalled
	forgotten time.Time  // the latest end of a stint that is no longer kept
	heard     time.Time  // the pods were as they are here until then at least
	outage    api.Period // the last time in which the API server was not heard
	current   time.Time  // from when the open watch has no backlog; zero if there is none

	version, firstVersion string             // the resource versions of the last change that was seen, and of the first list
	recalled              map[types.UID]bool // the pods that were deleted before that list; see recall.go

	lastListed map[types.UID]bool // all pods of the last list, whether they count or not
	servers    map[string]bool    // the families of those that only serve their nodes

	listeners map[*teller]bool
}

func newJobs(classes scheduler.Classes) *jobs {
	return &jobs{
		classes: classes, byID: map[string]*job{}, byPod: map[types.UID]*stint{}, byNode: map[string][]*stint{},
		recalled: map[types.UID]bool{}, listeners: map[*teller]bool{},
	}
}

// sighting is when and how a pod is seen.
type sighting struct {
	now        time.Time
	fresh      time.Duration // an event whose stamp is younger than this has just happened
	undatedEnd time.Time     // stands for the date of an end that has none
}

// watched is for what a watch delivers. At first that may have happened at any time since the last one was heard.
func (js *jobs) watched(now time.Time) sighting {
	if js.current.IsZero() || now.Before(js.current) {
		return sighting{now, onTime, js.heard}
	}
	js.hear(now)
	return sighting{now, onTime, now}
}

func (js *jobs) hear(at time.Time) {
	if !js.heard.IsZero() && at.Sub(js.heard) > shortOutage {
		js.outage = api.Period{From: js.heard, Until: at}
	}
	js.heard = later(js.heard, at)
}

// beforeReport leaves out the sightings since an outage, if a kubelet only now reports that it has stopped a pod in that.
func (js *jobs) beforeReport(p pod, at sighting) sighting {
	if o := js.outage; p.stopped.After(o.From.Add(-time.Second)) && p.stopped.Before(o.Until) && at.now.Sub(o.Until) < kubeletsLag {
		at.undatedEnd = earlier(at.undatedEnd, o.From)
	}
	return at
}

// dateOf returns the time of an event. Its stamp has only whole seconds, so a watch knows better if it is prompt.
func (s sighting) dateOf(stamp time.Time) time.Time {
	if middle := scheduler.MiddleOf(stamp); !stamp.IsZero() && s.now.Sub(middle) > s.fresh {
		return middle
	}
	return s.now
}

// endOf dates the end of a pod. Only an exact stamp can put that before the pod was last seen to run.
func (s sighting) endOf(p pod) time.Time {
	switch {
	case p.endIsExact:
		return s.dateOf(p.end)
	case p.end.IsZero():
		return s.undatedEnd
	}
	return later(s.undatedEnd, s.dateOf(p.end))
}

// put takes a pod that is new or has changed.
func (js *jobs) put(p pod, now time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	js.update(p, js.watched(now))
}

// remove takes the last state of a pod that has been deleted.
func (js *jobs) remove(p pod, now time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	js.drop(p, js.watched(now))
}

func (js *jobs) drop(p pod, at sighting) {
	js.update(p, at)
	if s := js.byPod[p.uid]; s != nil && p.deletion.IsZero() {
		js.close(s, at.undatedEnd)
	} else if s != nil && s.terminating { // its deletion is dated from when that was first asked for
		js.close(s, later(at.undatedEnd, at.dateOf(p.deletion)))
	} else if s != nil {
		js.close(s, at.dateOf(p.deletion))
	}
	delete(js.byPod, p.uid)
}

// replace takes all pods. One that has vanished, or has ended with no date, ends when it was last known to run, and may have lasted until now.
func (js *jobs) replace(pods []pod, now time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	listed := make(map[types.UID]bool, len(pods))
	js.servers = map[string]bool{}
	for _, p := range pods {
		listed[p.uid], js.servers[p.family] = true, true
		js.update(p, sighting{now: now, undatedEnd: js.heard})
	}
	for uid, s := range js.byPod {
		if listed[uid] {
			continue
		}
		if delete(js.byPod, uid); s != nil {
			js.close(s, js.heard)
			js.addUnsure(s.use, s.until, now, mayBeGone)
		}
	}
	if js.lastListed = listed; js.since.IsZero() {
		js.since = now
	}
	js.hear(now)
}

func (js *jobs) update(p pod, at sighting) {
	s, seen := js.byPod[p.uid]
	switch {
	case !seen && p.started && p.job != "":
		from := at.dateOf(p.start)
		if !p.resized.IsZero() && p.gpus == 0 && js.addUnsure(p.use, from, at.dateOf(p.resized), mayBeOther) {
			from = at.dateOf(p.resized)
		}
		s = js.open(p, from)
		at.undatedEnd = s.from
	case s == nil:
		return
	case s.use != p.use && !p.ended: // as when it is resized or labelled anew
		changed := at.now
		if s.share != p.share && p.resized.After(s.from) {
			changed = later(at.dateOf(p.resized), at.undatedEnd)
		}
		js.close(s, changed)
		if delete(js.byPod, p.uid); p.job == "" {
			return
		}
		s = js.open(p, changed)
	}
	s.terminating = s.terminating || p.terminating
	if !p.ended {
		return
	}
	js.byPod[p.uid] = nil
	js.close(s, js.beforeReport(p, at).endOf(p))
}

func (js *jobs) open(p pod, at time.Time) *stint {
	s := &stint{use: p.use, pod: p.uid, from: at}
	js.jobOf(s.job).running[s], js.byPod[p.uid], js.byNode[s.node] = true, s, append(js.byNode[s.node], s)
	js.changed(s, at)
	return s
}

// jobOf adds the job if it is new.
func (js *jobs) jobOf(id string) *job {
	if js.byID[id] == nil {
		js.byID[id] = &job{running: map[*stint]bool{}}
	}
	return js.byID[id]
}

func (js *jobs) close(s *stint, at time.Time) {
	j := js.byID[s.job]
	s.until = later(at, s.from)
	delete(j.running, s)
	if js.byNode[s.node] = slices.DeleteFunc(js.byNode[s.node], func(other *stint) bool { return other == s }); len(js.byNode[s.node]) == 0 {
		delete(js.byNode, s.node)
	}
	js.changed(s, s.until)
	if time.Since(s.until) > keepStints { // the first list has the pods that ended long ago
		js.forgotten = later(js.forgotten, s.until)
	} else {
		j.past, js.past = append(j.past, s), append(js.past, s)
	}
	js.dropIfEmpty(s.job)
	js.forgetOld()
}

func (js *jobs) forgetOld() {
	for len(js.past) > mostKeptStints || len(js.past) > 0 && time.Since(js.past[0].until) > keepStints {
		oldest := js.past[0]
		j := js.byID[oldest.job]
		js.past[0], j.past[0] = nil, nil
		js.past, j.past, js.forgotten = js.past[1:], j.past[1:], later(js.forgotten, oldest.until)
		js.dropIfEmpty(oldest.job)
	}
}

func (js *jobs) dropIfEmpty(id string) {
	if j := js.byID[id]; len(j.running)+len(j.past) == 0 {
		delete(js.byID, id)
	}
}

// changed tells the listeners that a stint has begun or ended. That may also decide whether its neighbours' maximums count.
func (js *jobs) changed(s *stint, at time.Time) {
	for t := range js.listeners {
		t.note(s.job, at)
		for _, other := range js.byNode[s.node] {
			if js.yieldsTo(other, s) {
				t.note(other.job, time.Now())
			}
		}
	}
}

// setCurrent says from when a watch is up to date, or with the zero time that it has ended.
func (js *jobs) setCurrent(from time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	js.current = from
}

// noteContact says that the API server has just answered, over the connection that the watch uses. So a watch that is silent has no news.
func (js *jobs) noteContact(asked time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	if !js.current.IsZero() && asked.After(js.current) {
		js.hear(asked)
	}
}

func (js *jobs) setClasses(classes scheduler.Classes) {
	js.mu.Lock()
	defer js.mu.Unlock()
	for _, stints := range js.byNode {
		if slices.ContainsFunc(stints, func(s *stint) bool { return classes[s.class] != js.classes[s.class] }) {
			for _, s := range stints {
				js.changed(s, time.Now())
			}
		}
	}
	js.classes = classes
}

// listen has t told of each change until stop is called.
func (js *jobs) listen(t *teller) (stop func()) {
	js.mu.Lock()
	defer js.mu.Unlock()
	js.listeners[t] = true
	return func() {
		js.mu.Lock()
		defer js.mu.Unlock()
		delete(js.listeners, t)
	}
}
